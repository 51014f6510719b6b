package io.twoshape.server.affinity;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a node's thread does, which follows from the first 15 bytes of its name. */
enum ThreadRole {
  EVENT_LOOP("node-\\d"),
  CLIENT_IO("io-|http-"),
  /** Runs while the node's other threads are stopped. */
  COLLECTOR("GC Thread|VM Thread"),
  BACKGROUND("node-background|node-copy"),
  OTHER("");

  private final Pattern namePrefix;

  ThreadRole(String namePrefix) {
    this.namePrefix = Pattern.compile(namePrefix);
  }

  static ThreadRole classifyThread(String name) {
    return Stream.of(values())
        .filter(role -> role.namePrefix.matcher(name).lookingAt())
        .findFirst()
        .orElseThrow();
  }
}
