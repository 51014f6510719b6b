/**
 * The checker's own model of rows in several shapes. It shares only each operation's up, down and
 * edit-carrying functions, and its columns' dependencies, with the store, so a fault in the store's
 * use of them cannot cancel out.
 */
@NullMarked
package io.twoshape.checker.model;

import org.jspecify.annotations.NullMarked;
