package io.foreflow.agent.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.net.SpareFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateNoteTest {
    @Test
    void eachSettingsFileHasItsOwnLatestState(@TempDir Path shared) {
        StateNote note = new StateNote(new SpareFolder(shared), Path.of("/one.yaml"));
        note.write(Path.of("/first"));
        note.write(Path.of("/second"));

        assertThat(note.read()).contains(Path.of("/second"));
        assertThat(new StateNote(new SpareFolder(shared), Path.of("/other.yaml")).read())
                .isEmpty();
    }

    @Test
    void aFolderThatCannotBeWrittenCostsOnlyTheNote(@TempDir Path directory) throws IOException {
        Path noFolder = Files.createFile(directory.resolve("file"));
        StateNote note = new StateNote(new SpareFolder(noFolder), Path.of("/one.yaml"));
        note.write(Path.of("/first"));

        assertThat(note.read()).isEmpty();
    }
}
