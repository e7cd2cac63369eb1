package io.foreflow.agent.scheduler.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.RunningHost;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MergedShuffleTest {
    private final RunningHost host = new RunningHost();
    private boolean merged;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMapsOwnOutputIsReadAheadOnlyIfItHasNotBeenMerged(boolean pushed) {
        MapOutput output = host.write(new ListedOutput(Shuffle.of("job", 0), 0, 0, 400, at -> 100_000) {
            @Override
            public boolean isReadFromCopies() {
                return merged;
            }
        });
        merged = pushed;

        host.launch(output, 0, 400);
        RunningHost.Reader unmerged = host.new Reader(RunningHost.FAST);
        unmerged.ask(output, 399);

        assertThat(host.runUntil(unmerged::isDone, 5)).isTrue();
        assertThat(host.loaded.stream().mapToLong(Block::sizeBytes).sum() <= 100_000)
                .isEqualTo(pushed);
    }
}
