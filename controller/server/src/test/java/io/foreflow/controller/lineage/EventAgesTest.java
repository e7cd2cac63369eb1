package io.foreflow.controller.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.controller.planner.jobs.Declarations;
import io.foreflow.wire.Declaration;
import io.foreflow.wire.DeclarationsChange;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class EventAgesTest {
    private static final long DAY = Duration.ofDays(1).toMillis();
    private static final long SENT = 20_000 * DAY;

    private final Declarations stored = new Declarations();
    private long wallMillis = SENT;
    private Duration uptime = Duration.ZERO;
    private final EventAges ages = new EventAges(stored, () -> wallMillis, () -> uptime.toNanos());

    @Test
    void aClockThatIsAheadNeitherDropsNorRefusesTodaysEvents() {
        store("load", SENT);
        wallMillis += 10 * DAY;

        assertThat(ages.keepFromMillis()).isEqualTo(SENT - 8 * DAY);
        assertThat(ages.takeFromMillis()).isEqualTo(SENT - 8 * DAY);
    }

    @Test
    void norDoesItDropThemIfASenderOnItsMachineSharesIt() {
        store("load", SENT);
        long before = ages.keepFromMillis();
        wallMillis += 10 * DAY;
        store("clean", wallMillis);

        assertThat(ages.keepFromMillis()).isEqualTo(before);
    }

    @Test
    void aControllerThatRestartsWithAClockThatIsAheadKeepsTheEventsFromBeforeIt() {
        store("load", SENT);
        wallMillis += 10 * DAY;
        store("clean", wallMillis);

        assertThat(stored.hasEventsBefore(ages.keepFromMillis())).isFalse();
    }

    @Test
    void aRestartWithAClockThatIsAheadKeepsEightDaysOfAFullStore() {
        for (int day = 0; day < 12; day++) {
            store("application " + day, SENT - day * DAY);
        }
        wallMillis += 100 * DAY;
        store("clean", wallMillis);

        assertThat(ages.keepFromMillis()).isEqualTo(SENT - 8 * DAY);
    }

    @Test
    void aFirstEventThatIsDatedAheadAgesNoLaterOne() {
        wallMillis += 10 * DAY;
        store("clean", wallMillis);
        assertThat(stored.hasEventsBefore(ages.keepFromMillis())).isFalse();
        store("load", SENT);

        assertThat(stored.hasEventsBefore(ages.keepFromMillis())).isFalse();
    }

    @Test
    void oldEventsGoThoughTheControllerHasOnlyJustStarted() {
        for (int day = 0; day < 30; day++) {
            store("application " + day, SENT - day * DAY);
        }

        assertThat(ages.keepFromMillis()).isEqualTo(SENT - 9 * DAY);
    }

    @Test
    void aDagThatHasStoppedGoesThoughTheOthersOnlyReplaceTheirEvents() {
        store("retired", SENT);
        for (int day = 0; day <= 9; day++) {
            assertThat(stored.hasEventsBefore(ages.keepFromMillis())).isFalse();
            wallMillis = SENT + day * DAY;
            uptime = Duration.ofDays(day);
            store("daily", wallMillis);
        }

        assertThat(ages.keepFromMillis()).isEqualTo(SENT + DAY);
    }

    @Test
    void anEventThatIsDatedAheadAgesNoOther() {
        store("clean", SENT + 10 * DAY);

        assertThat(ages.keepFromMillis()).isEqualTo(SENT - 8 * DAY);
    }

    @Test
    void eventsGoAfterEightRealDaysThoughNoneFollows() {
        store("load", SENT);
        assertThat(stored.hasEventsBefore(ages.keepFromMillis())).isFalse();
        wallMillis += 9 * DAY;
        uptime = Duration.ofDays(9);

        assertThat(ages.keepFromMillis()).isEqualTo(SENT + DAY);
        assertThat(ages.takeFromMillis()).isEqualTo(SENT + DAY);
    }

    private void store(String task, long atMillis) {
        stored.apply(DeclarationsChange.newBuilder()
                .addDeclarations(Declaration.newBuilder()
                        .setSubject(task)
                        .setKind(Declaration.Kind.UPSTREAM)
                        .setAtMillis(atMillis))
                .build());
    }
}
