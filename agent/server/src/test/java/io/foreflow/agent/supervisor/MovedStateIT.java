package io.foreflow.agent.supervisor;

import static io.foreflow.agent.supervisor.SupervisedHost.run;
import static io.foreflow.agent.supervisor.SupervisedHost.signal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.agent.admin.ModeCommand;
import io.foreflow.agent.server.HostFiles;
import io.foreflow.common.net.SpareFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Real agents whose {@code state} is not the one that the last agent had. */
@Timeout(120)
class MovedStateIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private SupervisedHost supervised;
    private HostFiles host;
    private StateNote note;

    @BeforeEach
    void install(@TempDir Path directory) throws IOException {
        supervised = new SupervisedHost(directory);
        host = supervised.files;
        note = new StateNote(new SpareFolder(SpareFolder.USUAL), supervised.config);
        assumeTrue(Files.isWritable(SpareFolder.USUAL), "the agent notes its state there");
    }

    @AfterEach
    void stop() throws IOException, InterruptedException {
        supervised.close();
    }

    @Test
    void theModeOutlastsANewStateThatCannotBeWrittenYet() throws Exception {
        long agent = startOnUnwritableState();
        Files.delete(host.directory.resolve("state"));
        signal("KILL", agent);
        supervised.nextWorker("pass-through");
        assertThat(host.directory.resolve("state/mode")).hasContent("pass-through");
    }

    @Test
    void aModeThatIsSavedOnceTheStateIsMendedIsTheOneToFollow() throws Exception {
        long agent = startOnUnwritableState();
        Files.delete(host.directory.resolve("state"));
        await().atMost(PATIENCE).until(() -> supervised.problems().equals("[]"));
        assertThat(run(new ModeCommand(), "observe", "--config", supervised.config.toString()))
                .isZero();
        awaitNoteOf("state");

        moveState();
        signal("KILL", agent);
        supervised.nextWorker("observe");
    }

    @Test
    @ExpectedToFail(value = "The copy of the mode is tried only at a start", withExceptions = AssertionError.class)
    void aStateThatIsMendedGetsTheInheritedMode() throws Exception {
        long agent = startOnUnwritableState();
        Files.delete(host.directory.resolve("other/mode"));
        Files.delete(host.directory.resolve("state"));
        await().atMost(PATIENCE).until(() -> supervised.problems().equals("[]"));

        signal("KILL", agent);
        awaitNoteOf("state");
        assertThat(host.directory.resolve("state/mode")).hasContent("pass-through");
    }

    @Test
    void theNotedStateIsLaterThanThatOfTheLastSettings() throws Exception {
        host.write("state/mode", "observe");
        supervised.start();
        long agent = supervised.nextWorker("observe");
        awaitNoteOf("state");

        noteAStayInPassThrough();
        moveState();
        signal("KILL", agent);
        supervised.nextWorker("pass-through");
    }

    @Test
    @ExpectedToFail(
            value = "The command looks for the admin token in the new directory",
            withExceptions = AssertionError.class)
    void aDrainMovesTheStateWithoutTls() throws Exception {
        supervised.start();
        supervised.nextWorker("active");
        moveState();
        assertThat(supervised.drain("30s")).isZero();
    }

    /** A file is in the directory's place, since root can write any directory. */
    private long startOnUnwritableState() throws IOException, InterruptedException {
        noteAStayInPassThrough();
        host.write("state", "");
        supervised.start();
        return supervised.nextWorker("pass-through");
    }

    private void noteAStayInPassThrough() throws IOException {
        host.write("other/mode", "pass-through");
        note.write(host.directory.resolve("other"));
    }

    private void awaitNoteOf(String state) {
        await().atMost(PATIENCE).until(() -> note.read().equals(Optional.of(host.directory.resolve(state))));
    }

    private void moveState() throws IOException {
        Files.writeString(
                supervised.config, Files.readString(supervised.config).replace("state: state", "state: moved"));
    }
}
