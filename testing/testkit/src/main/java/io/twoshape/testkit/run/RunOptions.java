package io.twoshape.testkit.run;

import io.twoshape.testkit.workload.GeneratorShare;
import java.nio.file.Path;
import java.time.Duration;

/**
 * What a run needs besides its scenario.
 *
 * @param loopCount the event loops that carry the load; 0 to derive it from the request rate
 * @param clockError the largest difference between this machine's clock and the true time
 */
public record RunOptions(
    long seed,
    GeneratorShare share,
    int loopCount,
    Duration clockError,
    Path planFile,
    Path historyFile,
    RunDeadline deadline) {}
