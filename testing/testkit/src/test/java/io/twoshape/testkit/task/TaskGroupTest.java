package io.twoshape.testkit.task;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TaskGroupTest {
  @Test
  void anErrorInATaskReachesTheCaller() {
    Error error = new OutOfMemoryError("thrown by the test");

    assertThatThrownBy(
            () ->
                TaskGroup.runForEach(
                    new int[] {1, 2, 3},
                    2,
                    _ -> {
                      throw error;
                    }))
        .isSameAs(error);
  }
}
