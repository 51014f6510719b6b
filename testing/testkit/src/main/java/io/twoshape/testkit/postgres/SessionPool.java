package io.twoshape.testkit.postgres;

import io.twoshape.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One client's connections to one shard as one role. It is used on the client's loop only, and runs
 * each request on another thread. Requests wait in order for a free connection.
 */
final class SessionPool {
  /** Blocks until its request has ended, and returns the callback that the loop runs. */
  interface Request {
    Runnable run(ClientSession session);
  }

  private final EventLoop loop;
  private final Executor requestThreads;
  private final Consumer<Throwable> onFailure;
  private final Deque<ClientSession> idleSessions = new ArrayDeque<>();
  private final Queue<Request> waitingRequests = new ArrayDeque<>();

  SessionPool(
      EventLoop loop,
      Executor requestThreads,
      int size,
      Supplier<ClientSession> sessionFactory,
      Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.requestThreads = requestThreads;
    this.onFailure = onFailure;
    Stream.generate(sessionFactory).limit(size).forEach(idleSessions::add);
  }

  void submitRequest(Request request) {
    if (idleSessions.isEmpty()) {
      waitingRequests.add(request);
    } else {
      startRequest(idleSessions.pop(), request, requestThreads);
    }
  }

  /** Logs every idle session in, as an application does when it starts. */
  void openSessions(long deadlineMicros) {
    while (!idleSessions.isEmpty()) {
      startRequest(
          idleSessions.pop(),
          session -> {
            try {
              var _ = session.runAttempt(deadlineMicros, _ -> true);
            } catch (ClientSession.RequestException _) {
              // The session's first request logs in again, and reports the failure.
            }
            return () -> {};
          },
          Thread::startVirtualThread);
    }
  }

  /** Closes the idle sessions. */
  void close() {
    idleSessions.forEach(ClientSession::close);
  }

  private void startRequest(ClientSession session, Request request, Executor executor) {
    executor.execute(
        () -> {
          try {
            Runnable callback = request.run(session);
            loop.execute(
                () -> {
                  releaseSession(session);
                  callback.run();
                });
          } catch (RuntimeException | Error e) {
            onFailure.accept(e);
          }
        });
  }

  private void releaseSession(ClientSession session) {
    Request next = waitingRequests.poll();
    if (next == null) {
      idleSessions.push(session);
    } else {
      startRequest(session, next, requestThreads);
    }
  }
}
