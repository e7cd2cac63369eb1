package io.foreflow.common.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SeatingTest {
    private final Seating seating = new Seating(12);

    @BeforeEach
    void nameRacks() {
        seating.keepTogether(Map.of("a1", 0, "a2", 0, "b1", 1, "b2", 1, "c1", 2, "d1", 3));
    }

    @Test
    void aRackSharesALoopAndCountsOnce() {
        assertThat(loopsOf(Stream.of("a1", "a2", "a2", "b1", "c1", "d1", "b2"), 2))
                .containsExactly(0, 0, 0, 1, 0, 1, 1);
    }

    @Test
    void aRackKeepsItsLoopUntilItsLastSocketHasClosed() {
        Seating.Seat other = seating.take("b1", 2);
        Seating.Seat trunk = seating.take("a1", 2);
        Seating.Seat straight = seating.take("a2", 2);
        seating.leave(other);
        seating.leave(trunk);

        Seating.Seat nextTrunk = seating.take("a1", 2);
        assertThat(nextTrunk.loop()).isOne();

        seating.leave(straight);
        seating.leave(nextTrunk);
        assertThat(seating.take("a1", 2).loop()).isZero();
    }

    @Test
    void aNewLoopGetsSocketsOfOldRacks() {
        assertThat(loopsOf(Stream.of("a1", "b1"), 1)).containsExactly(0, 0);
        assertThat(loopsOf(Stream.of("a2", "a1"), 2)).containsExactly(1, 1);
    }

    @Test
    @ExpectedToFail(value = "a new loop would then get no socket of an old rack", withExceptions = AssertionError.class)
    void aRelaysTrunkJoinsItsRacksSocketsThoughALoopHasComeIntoUse() {
        int straight = seating.take("a2", 1).loop();

        assertThat(seating.take("a1", 2).loop()).isEqualTo(straight);
    }

    @Test
    void socketsThatAllComeThroughOneHostAreSpread() {
        assertThat(loopsOf(Stream.generate(() -> "a1").limit(107), 2).filter(loop -> loop == 1))
                .hasSize(50);
    }

    private Stream<Integer> loopsOf(Stream<String> addresses, int loops) {
        return addresses.map(address -> seating.take(address, loops).loop());
    }
}
