package io.foreflow.agent.frameworks.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.MapOutput;
import io.foreflow.common.model.Shuffle;
import io.foreflow.lab.fixtures.ListedOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProfilesTest {
    private static final int WIDTH = 10_000;
    private static final int SHUFFLES = 20;

    private final Profiles profiles = new Profiles();
    private final MapOutput output = new ListedOutput(Shuffle.of("app", 0), 0, 0, WIDTH, partition -> 1);

    @Test
    void applicationsThatHaveEndedMakeRoomAndOneInUseKeepsItsProfile() {
        Reducers running = application();
        running.written(0, output);
        List<Reducers> ended = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            Reducers next = application();
            ended.add(next);
            IntStream.range(0, SHUFFLES).forEach(shuffle -> next.written(shuffle, output));
            assertThat(profiles.get(running, 0)).isNotNull();
        }

        long kept = ended.stream()
                .flatMapToInt(
                        each -> IntStream.range(0, SHUFFLES).filter(shuffle -> profiles.get(each, shuffle) != null))
                .count();
        assertThat(kept * WIDTH).isBetween(Profiles.PARTITIONS_MAX / 2L, (long) Profiles.PARTITIONS_MAX);
    }

    @Test
    void shufflesThatWereDeletedDisplaceNoneThatWaits() {
        Reducers idle = application();
        idle.written(0, output);
        Reducers busy = application();
        for (int shuffle = 0; shuffle < 2 * Profiles.PARTITIONS_MAX / WIDTH; shuffle++) {
            busy.written(shuffle, output);
            busy.written(shuffle, output);
            busy.removed(shuffle);
            assertThat(profiles.get(busy, shuffle)).isNotNull();
            busy.removed(shuffle);
        }
        assertThat(profiles.get(idle, 0)).isNotNull();
    }

    private Reducers application() {
        return new Reducers(profiles, new StartedReducers(new ArrayList<>()));
    }
}
