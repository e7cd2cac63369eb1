package io.foreflow.lab.harness.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildIT {
    private static final List<String> OWN_IDS =
            List.of("unshare", "--user", "--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child");
    private static final String LAST_ID = "/proc/sys/kernel/ns_last_pid";

    @Test
    void killingADeadChildNeitherWaitsForNorHarmsWhoeverHasItsIdNow(@TempDir Path temporary) throws Exception {
        assumeTrue(
                withOwnIds(new ProcessBuilder("sh", "-c", "echo 300 >" + LAST_ID))
                                .start()
                                .waitFor()
                        == 0,
                "needs a namespace of process ids of its own");

        Jvm jvm = Jvm.of(Jvm.ownClassPath(), Reuse.class.getName());
        Process reuse = withOwnIds(jvm.toProcess(temporary)).start();

        assertThat(reuse.inputReader().lines()).contains("kill returned: true", "the stranger's child lives: true");
    }

    private static ProcessBuilder withOwnIds(ProcessBuilder builder) {
        builder.command().addAll(0, OWN_IDS);
        return builder.redirectErrorStream(true);
    }

    /** Its namespace's first process, so that all others end with it. */
    static final class Reuse {
        public static void main(String[] args) throws IOException, InterruptedException {
            Sandbox sandbox = Sandbox.open(0);
            Child dead;
            Process stranger;
            // One of this JVM's new threads may take the id first.
            do {
                dead = sandbox.start("dead", Jvm.of(".", "Missing"));
                dead.process().waitFor();
                // Linux counts the times of starts in ticks of 10 ms.
                Thread.sleep(50);
                Files.writeString(Path.of(LAST_ID), Long.toString(dead.process().pid() - 1));
                stranger = new ProcessBuilder("sh", "-c", "sleep 600 & echo started; wait; echo lost; exec sleep 600")
                        .start();
            } while (stranger.pid() != dead.process().pid());
            stranger.inputReader().readLine();

            boolean returned = CompletableFuture.runAsync(dead::kill)
                    .thenApply(done -> true)
                    .completeOnTimeout(false, 30, TimeUnit.SECONDS)
                    .join();

            System.out.println("kill returned: " + returned);
            Thread.sleep(1000);
            System.out.println(
                    "the stranger's child lives: " + !stranger.inputReader().ready());
            System.exit(0);
        }
    }
}
