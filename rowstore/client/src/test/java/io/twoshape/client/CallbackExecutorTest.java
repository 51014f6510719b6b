package io.twoshape.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallbackExecutorTest {
  @Test
  void callbacksThatWaitForAnApplicationsPoolOverloadNoClient() throws InterruptedException {
    CallbackExecutor executor = new CallbackExecutor();
    Semaphore pool = new Semaphore(0);
    int callbackCount = 8000;
    try {
      for (int index = 0; index < callbackCount; index++) {
        executor.execute(pool::acquireUninterruptibly);
      }
      for (int index = 0; index < 100; index++) {
        Thread.sleep(50);
        pool.release();
      }

      assertThat(executor.isOverloaded()).isFalse();
    } finally {
      pool.release(callbackCount);
    }
  }

  @Test
  void runsATaskForWhichEveryWorkerWaits() throws InterruptedException {
    CallbackExecutor executor = new CallbackExecutor();
    CompletableFuture<Void> nestedCall = new CompletableFuture<>();
    int callbackCount = 2 * CallbackExecutor.WORKER_COUNT_MAX + 1;
    CountDownLatch callbacks = new CountDownLatch(callbackCount);
    try {
      for (int index = 0; index < callbackCount; index++) {
        executor.execute(
            () -> {
              nestedCall.join();
              callbacks.countDown();
            });
      }
      executor.execute(() -> nestedCall.complete(null));
      assertThat(callbacks.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      nestedCall.complete(null);
    }
  }
}
