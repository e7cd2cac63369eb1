package io.foreflow.agent.hooks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.hook.protocol.Door;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PorterTest {
    @TempDir
    Path root;

    @Test
    void theOwnerOfADiskIsTrustedWheneverItAppears() throws IOException {
        assumeTrue(AgentUser.ofThisProcess().uid() == 0, "needs root, to give a directory to another user");
        Porter porter = new Porter(root, List.of(root.resolve("disk")));
        assertThat(porter.trusts(1400)).isFalse();

        Files.setAttribute(Files.createDirectory(root.resolve("disk")), "unix:uid", 1400);
        porter.look();
        assertThat(porter.trusts(1400)).isTrue();

        Files.setAttribute(root.resolve("disk"), "unix:uid", 1500);
        porter.look();
        assertThat(porter.trusts(1400)).isFalse();
    }

    @Test
    void aDoorThatTakesNoFileIsAProblemWhileThatLasts() throws IOException {
        Porter porter = new Porter(root, List.of());
        Path pipes = Files.createDirectories(Door.in(root)).resolve(Door.PIPES);

        Files.createSymbolicLink(pipes, Path.of("/proc/self"));
        porter.look();
        assertThat(porter.problem().orElseThrow()).contains(pipes.toString());

        Files.delete(pipes);
        Files.createDirectory(pipes);
        porter.look();
        assertThat(porter.problem()).isEmpty();
        assertThat(pipes).isEmptyDirectory();
    }
}
