package io.twoshape.core.driver;

/** The latest statistics of the app server {@code clientName}. */
public record MirrorReport(String clientName, MirrorStatistics statistics) {}
