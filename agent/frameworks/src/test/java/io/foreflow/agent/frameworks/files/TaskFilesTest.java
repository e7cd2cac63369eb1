package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskFilesTest {
    private final TaskFiles files = new TaskFiles(1);

    @Test
    void eachChoreStartsOnceWhenThereAreAsManyScratchFilesAsItAskedFor() {
        List<Integer> startedAt = new ArrayList<>();
        files.atScratchFiles(1, () -> startedAt.add(files.scratch().size()));
        files.atScratchFiles(3, () -> startedAt.add(files.scratch().size()));

        Stream.of("a", "b", "c", "d").forEach(name -> files.scratchBegun(Path.of(name), 0));
        files.atScratchFiles(2, () -> startedAt.add(files.scratch().size()));

        assertThat(startedAt).containsExactly(1, 3, 4);
    }
}
