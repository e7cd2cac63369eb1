package io.foreflow.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    private final Succession succession = new Succession();

    @Test
    void aTroubleThatEveryLeaderHasMovesLeadershipLessAndLessOften() {
        assertThat(handoverSeconds(new Succession.Service(true, 9, 9, false), 9, 1200))
                .containsExactly(2, 6, 14, 30, 62, 126, 254, 510, 810, 1110);
    }

    @Test
    void oneTroubleDoesNotLengthenTheWaitForAnother() {
        handoverSeconds(new Succession.Service(true, 9, 9, false), 9, 1200);

        assertThat(handoverSeconds(new Succession.Service(false, 0, 0, false), 9, 2))
                .hasSize(1);
    }

    @Test
    void aTroubleThatHasPassedIsForgotten() {
        handoverSeconds(new Succession.Service(true, 9, 9, false), 9, 1200);
        handoverSeconds(new Succession.Service(false, 9, 9, false), 9, 10);

        assertThat(handoverSeconds(new Succession.Service(true, 9, 9, false), 9, 2))
                .containsExactly(2);
    }

    @Test
    void oneHostOfThousandsIsWorthAnElectionOnlyAfterAMinute() {
        assertThat(handoverSeconds(new Succession.Service(false, 2399, 2399, false), 2400, 60))
                .containsExactly(60);
    }

    @Test
    void aLeaderThatReachesAsManyStays() {
        assertThat(handoverSeconds(new Succession.Service(false, 10, 5, false), 10, 600))
                .isEmpty();
        assertThat(handoverSeconds(new Succession.Service(false, 0, 0, false), 0, 600))
                .isEmpty();
    }

    @Test
    void aPeerThatIsFitOnlyNowAndThenGetsNoLeadership() {
        for (int look = 0; look < 100; look++) {
            assertThat(succession.look(
                            new Succession.Service(true, 9, 9, false),
                            look % 5 == 0 ? Map.of() : Map.of(1, new Succession.Peer(9, 0))))
                    .isEmpty();
        }
    }

    @Test
    void aNewerAuthorityWinsNoLeadershipForAPeerThatIsCutOff() {
        assertThat(handoverSeconds(new Succession.Service(false, 9, 9, false), new Succession.Peer(4, 1), 600))
                .isEmpty();
    }

    @Test
    void aNewerAuthorityMovesLeadershipLessAndLessOften() {
        assertThat(handoverSeconds(new Succession.Service(false, 9, 9, false), new Succession.Peer(9, 1), 600))
                .containsExactly(10, 30, 70, 150, 310);
    }

    @Test
    void aNewerAuthorityWaitsLongerIfAFewHostsWouldLoseTheirLeader() {
        assertThat(handoverSeconds(new Succession.Service(false, 9, 9, false), new Succession.Peer(8, 1), 600))
                .containsExactly(60, 180, 420);
    }

    @Test
    void leadershipNeverGoesBothWaysBetweenAnOlderAndANewerAuthority() {
        for (int newer = 0; newer <= 12; newer++) {
            boolean there = !handoverSeconds(
                            new Succession.Service(false, 10, 10, false), new Succession.Peer(newer, 1), 600)
                    .isEmpty();
            boolean back = !handoverSeconds(
                            new Succession.Service(false, newer, newer, false), new Succession.Peer(10, -1), 600)
                    .isEmpty();

            assertThat(there).as("to one that reaches %d of 10", newer).isEqualTo(newer > 5);
            assertThat(back).as("from one that reaches %d of 10", newer).isEqualTo(newer <= 5);
        }
    }

    private List<Integer> handoverSeconds(Succession.Service own, int peerReached, int seconds) {
        return handoverSeconds(own, new Succession.Peer(peerReached, 0), seconds);
    }

    private List<Integer> handoverSeconds(Succession.Service own, Succession.Peer peer, int seconds) {
        List<Integer> found = new ArrayList<>();
        for (int look = 1; look <= seconds * Watchdog.LOOKS_PER_SECOND; look++) {
            if (succession.look(own, Map.of(1, peer)).isPresent()) {
                found.add(look / Watchdog.LOOKS_PER_SECOND);
            }
        }
        return found;
    }
}
