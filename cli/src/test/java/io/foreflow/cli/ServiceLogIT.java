package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.lab.harness.launch.Child;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Real Spark, whose shuffle service has no hook and logs what it sends. */
class ServiceLogIT {
    /** More than two of its files hold. */
    private static final int BLOCKS = 2000;

    @Test
    void theAgentMatchesTheLoggedBlocksToTheirFilesAcrossRollovers() throws Exception {
        try (HookedSpark spark = new HookedSpark(true)) {
            Path log = spark.logInsteadOfHook();
            Child agent = spark.startAgent();
            agent.await("answer", () -> spark.status().hasNonNull("service_log"));
            Child driver = spark.run("io.foreflow.lab.spark.Rounds");

            driver.await("fetch", () -> spark.status().path("fetches_completed").asInt() > BLOCKS);
            driver.await("end a round", () -> driver.readLog().contains("round "));

            JsonNode status = spark.status();
            assertThat(status.path("hooks").asInt()).isZero();
            assertThat(status.at("/traffic/managed_bytes").asLong())
                    .isGreaterThan(status.at("/traffic/unlabelled_bytes").asLong());
            assertThat(status.at("/waits/untimed_bytes").asLong())
                    .isEqualTo(status.at("/traffic/managed_bytes").asLong());
            assertThat(spark.metrics())
                    .contains(
                            "foreflow_agent_untimed_bytes_total",
                            "foreflow_agent_fetch_seconds_count{connection=\"parsed\"} 0")
                    .doesNotContain("reducer_wait_seconds");
            assertThat(log.resolveSibling("sent.log.1")).exists();
            assertThat(driver.readLog())
                    .contains("round right with 0 extra tasks")
                    .doesNotContain("round wrong");
            assertThat(agent.readLog()).doesNotContain("ERROR");
        }
    }
}
