package io.foreflow.agent.server;

import static io.foreflow.agent.server.AgentProcess.shell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.hook.protocol.Knock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The agent's state is on a frozen file system. Whoever writes there sleeps as on a hung disk, and cannot be killed. */
@Timeout(120)
class HungDiskIT {
    private AgentProcess agent;
    private Path state;
    private boolean mounted;
    private Process first;

    @BeforeEach
    void start(@TempDir Path directory) throws IOException, InterruptedException {
        agent = new AgentProcess(directory);
        state = Files.createDirectory(directory.resolve("state"));
        mounted = shell("cd " + directory
                        + " && truncate -s 16M image && mkfs.ext4 -q image && mount -o loop image state")
                == 0;
        assumeTrue(mounted, "mounting a file system takes root and a loop device");
        // With a controller, even one that is down, an agent claims its host's name.
        first = agent.start("controllers: [" + agent.files.port + "]");
        assertThat(shell("fsfreeze --freeze " + state)).isZero();
        assertThat(agent.mode("observe")).isOne();
    }

    @AfterEach
    void stop() throws IOException, InterruptedException {
        if (mounted) {
            shell("fsfreeze --unfreeze " + state + "; umount --lazy " + state);
        }
        agent.close();
    }

    @Test
    void eachModeAppliesAtOnceThoughNoneCanBeSaved() throws Exception {
        assertThat(agent.mode("pass-through")).isOne();
        assertThat(agent.modeInForce()).isEqualTo("pass-through");

        assertThat(shell("fsfreeze --unfreeze " + state)).isZero();
        await().atMost(Duration.ofSeconds(60)).ignoreExceptions().until(() -> Files.readString(state.resolve("mode"))
                .equals("pass-through\n"));
    }

    @Test
    void aSuccessorServesBesideAnAgentThatCannotEnd() throws Exception {
        first.destroyForcibly();

        agent.start("controllers: [" + agent.files.port + "]");

        assertThat(first.isAlive()).isTrue();
        assertThat(agent.log()).doesNotContain("No hook can reach the agent");
        Knock.connect(agent.files.directory.resolve("hook"), refusal -> {}).close();
    }

    @Test
    void theSuccessorOfAnAgentThatIsStuckOnADiskGetsTheStatusPort() throws Exception {
        Process running = first;
        for (String mode : List.of("pass-through", "observe")) {
            running.destroyForcibly();
            running = agent.start("");

            assertThat(agent.log()).doesNotContain("There is no status port");
            // It hangs on saving this, and so the next has two such predecessors.
            assertThat(agent.mode(mode)).isOne();
            for (int connection = 0; connection < 20; connection++) {
                assertThat(agent.modeInForce()).isEqualTo(mode);
            }
        }
    }

    @Test
    void noAgentTakesTheStatusPortOfOneThatRuns() throws Exception {
        first.destroyForcibly();
        agent.start("");

        agent.start("");

        assertThat(agent.log()).contains("There is no status port");
    }
}
