package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.lab.harness.launch.Child;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real Spark jobs with a repartition, while their agent is killed, paused and absent. Not one fetch may be tried twice. */
class HookFaultsIT {
    @AutoClose
    private final Cooler cooler = new Cooler();

    private final Random random = new Random(41);
    private long letGoAtLapses;

    @Test
    void aFewFaultsFailNoFetch() throws Exception {
        suffer(6, true);
    }

    @ParameterizedTest(name = "with a shuffle service: {0}")
    @ValueSource(booleans = {true, false})
    @Tag("long")
    void twoHundredFaultsFailNoFetch(boolean hasService) throws Exception {
        suffer(200, hasService);
    }

    private void suffer(int faultsMin, boolean hasService) throws Exception {
        try (HookedSpark spark = new HookedSpark(hasService)) {
            // The first round has never seen an agent.
            Child driver = spark.run("io.foreflow.lab.spark.Rounds");
            driver.await("end a round", () -> !rounds(driver).isEmpty());
            cooler.watch(spark.disk, "shuffle_*.data");
            Child agent = spark.startAgent();
            int faults = 0;
            // It goes on until a fault has caught requests that were held, or it would show nothing.
            while (faults < faultsMin || letGoAtLapses == 0) {
                strike(faults++ % 3, spark, agent, driver);
            }
            driver.process().getOutputStream().write('\n');
            driver.process().getOutputStream().flush();

            assertThat(driver.process().waitFor()).as(driver.readLog()).isZero();
            System.out.printf(
                    "%d faults in %d rounds; pauses caught %d held requests%n",
                    faults, rounds(driver).size(), letGoAtLapses);
            assertThat(rounds(driver)).hasSizeGreaterThan(1).containsOnly("round right with 0 extra tasks");
            assertThat(spark.executorsLogs())
                    .contains("Finished task")
                    .doesNotContain("Retrying fetch", "FetchFailed", "Failed to fetch");
        }
    }

    private void strike(int kind, HookedSpark spark, Child agent, Child driver) throws InterruptedException {
        if (kind == 0 || random.nextInt(4) > 0) {
            long before = fetches(spark.status());
            driver.await("fetch under the agent's eyes", () -> fetches(spark.status()) > before);
        } else {
            // Perhaps while it starts, or hears the replay.
            Thread.sleep(random.nextInt(3000));
        }
        if (kind == 0) {
            long before = lapses(spark.status());
            Child.signal("STOP", agent.family());
            Thread.sleep(100 + random.nextInt(3000));
            Child.signal("CONT", agent.family());
            long seen = fetches(spark.status());
            driver.await("fetch after the pause", () -> fetches(spark.status()) > seen);
            letGoAtLapses += lapses(spark.status()) - before;
        } else {
            agent.kill();
            // Longer than all of Spark's retries, now and then.
            Thread.sleep(kind == 1 ? 0 : random.nextInt(10) == 0 ? 20_000 : random.nextInt(4000));
            agent.restart();
        }
    }

    private static long fetches(JsonNode status) {
        return status.path("fetches_completed").asLong();
    }

    private static long lapses(JsonNode status) {
        return status.at("/hook/let_go/lease").asLong();
    }

    private static List<String> rounds(Child driver) {
        return driver.readLog()
                .lines()
                .filter(line -> line.startsWith("round "))
                .toList();
    }
}
