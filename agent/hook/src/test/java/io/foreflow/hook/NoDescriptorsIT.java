package io.foreflow.hook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.foreflow.hook.rig.Line;
import io.foreflow.hook.rig.MockAgent;
import io.foreflow.hook.rig.Shuffle;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NoDescriptorsIT extends OnHost {
    @Test
    void aServerThatHadNoDescriptorsWhenItsFirstAgentCameMeetsItAfterwards() throws Exception {
        Shuffle shuffle = host.start(Line.SPARK_3).shuffle(0, 3, 1, 1000);
        limitDescriptorsTo(0);
        MockAgent agent = host.own(new MockAgent(host.hookDirectory(), Duration.ofSeconds(4), Duration.ofSeconds(1)));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> host.server().log(), log -> log.contains("Too many open files"));

        limitDescriptorsTo(1024);

        agent.awaitHook();
        shuffle.fetch(host.reducer(), 0).awaitEveryByte();
        agent.awaitHeard("asked", 3);
    }

    private void limitDescriptorsTo(int count) throws Exception {
        assertThat(new ProcessBuilder("prlimit", "--pid=" + host.server().pid(), "--nofile=" + count + ":")
                        .start()
                        .waitFor())
                .isZero();
    }
}
