package io.foreflow.lab.harness.framework;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.cluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class LabDirectoryTest {
    @Test
    void readsTheDescriptionThatItWrote(@TempDir Path directory) throws IOException {
        LabDirectory state = CommandLine.populateCommand(new LabDirectory(), "--state", directory.toString());
        LabDirectory.Description description = new LabDirectory.Description(
                "title",
                List.of(new LabDirectory.Member("agent0", Node.Kind.AGENT, Address.loopback(7612))),
                "logs",
                "how");
        state.describe(description);
        assertThat(state.description()).contains(description);
    }
}
