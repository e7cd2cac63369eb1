package io.foreflow.agent.frameworks.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskFilesTest {
    private final TaskFiles files = new TaskFiles(1);

    @Test
    void eachThreadSleepsUntilThereAreAsManyScratchFilesAsItAskedFor() throws Exception {
        FutureTask<Integer> forOne = awaiting(1);
        FutureTask<Integer> forThree = awaiting(3);

        files.scratchBegun(Path.of("a"), 0);
        assertThat(forOne.get()).isOne();
        files.scratchBegun(Path.of("b"), 0);
        assertThat(forThree).isNotDone();
        files.scratchBegun(Path.of("c"), 0);
        assertThat(forThree.get()).isEqualTo(3);
    }

    private FutureTask<Integer> awaiting(int count) {
        FutureTask<Integer> found = new FutureTask<>(() -> {
            files.awaitScratch(count);
            return files.scratch().size();
        });
        Thread thread = new Thread(found);
        thread.start();
        await().until(() -> thread.getState() == Thread.State.WAITING);
        return found;
    }
}
