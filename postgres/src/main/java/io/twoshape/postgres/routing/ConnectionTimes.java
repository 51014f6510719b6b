package io.twoshape.postgres.routing;

import com.google.common.base.Stopwatch;
import com.google.common.collect.EvictingQueue;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The round trip and the login time from this router to one site. Each is the least of recent
 * samples, since load only adds to them. It is thread-safe.
 */
final class ConnectionTimes {
  private static final int SAMPLE_COUNT = 5;
  private static final Duration LOGIN_INTERVAL = Duration.ofMinutes(1);

  private final Queue<Duration> roundTrips;
  private final Queue<Duration> logins = EvictingQueue.create(SAMPLE_COUNT);
  private final Stopwatch loginAge = Stopwatch.createStarted();
  private final Lock loginLock = new ReentrantLock();

  ConnectionTimes(int databaseCount) {
    roundTrips = EvictingQueue.create(SAMPLE_COUNT * databaseCount);
  }

  /** Logs in only while samples are missing or old, and no other thread does. */
  void sampleLogin(DatabaseUrl url) {
    if (!loginLock.tryLock()) {
      return;
    }
    try {
      if (logins.size() < SAMPLE_COUNT || loginAge.elapsed().compareTo(LOGIN_INTERVAL) > 0) {
        loginAge.reset().start();
        try (SqlSession session = SqlSession.createWithoutSettings(url, Duration.ofSeconds(2))) {
          session.connect();
        }
        addLoginTime(loginAge.elapsed());
      }
    } finally {
      loginLock.unlock();
    }
  }

  Duration getRoundTrip() {
    return getMinimum(roundTrips);
  }

  Duration getLoginTime() {
    return getMinimum(logins);
  }

  synchronized void addRoundTrip(Duration sample) {
    roundTrips.add(sample);
  }

  synchronized void addLoginTime(Duration sample) {
    logins.add(sample);
  }

  private synchronized Duration getMinimum(Queue<Duration> samples) {
    return samples.stream().min(Comparator.naturalOrder()).orElse(Duration.ZERO);
  }
}
