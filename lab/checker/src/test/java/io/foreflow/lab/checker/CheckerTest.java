package io.foreflow.lab.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Spoils a clean history in one place at a time. */
class CheckerTest {
    /** Milliseconds, node, event and fields. A leader dies at 1000 ms while a job runs, and its agent later restarts. */
    private static final String CLEAN = """
            0 lab job_started 'job':'j','shuffle':7
            1 host0 map_output 'shuffle':7,'map':0,'sizes':[10],'checksums':[111]
            2 host0 map_output 'shuffle':7,'map':1,'sizes':[20],'checksums':[222]
            10 agent0 receiver_started 'incarnation':5
            20 controller0 leader_knows 'term':1,'books':[]
            30 controller0 took_office 'term':1
            890 agent0 epoch_accepted 'term':1,'sequence':8,'nonce_age_us':5000
            900 agent0 announced 'incarnation':5,'sequences':[[0,3]]
            910 agent0 acknowledged 'incarnation':5,'term':1,'sequences':[[0,3]]
            950 agent0 ended 'incarnation':5,'sequences':[[0,1]]
            990 agent0 epoch_accepted 'term':1,'sequence':9,'nonce_age_us':5000
            1000 lab fault_began 'fault':0,'kind':'kill','nodes':['controller0'],'from_us':999000,'leader':'controller0','term':1,'removes_controller':true
            1145 agent0 lease_ended 'term':1
            1300 agent0 steered 'term':1,'first_us':1100000,'last_us':1140000,'chunks':4
            1400 controller1 leader_knows 'term':2,'books':[{'host':0,'incarnation':5,'sequences':[[1,3]]}]
            1500 controller1 took_office 'term':2
            1510 agent0 epoch_accepted 'term':2,'sequence':1,'nonce_age_us':5000
            1510 agent0 lease_began 'term':2
            1600 agent0 receiver_started 'incarnation':6
            1610 agent0 epoch_accepted 'term':2,'sequence':4,'nonce_age_us':5000
            1620 controller1 cancelled 'cause':'agent_restarted','book':{'host':0,'incarnation':5,'sequences':[[1,3]]}
            2000 host1 fetched 'shuffle':7,'partition':0,'whole':true,'maps':[1,0],'sizes':[20,10],'checksums':[222,111]
            800 leaf0 rules 'held':2
            700 leaf0 receiver_started 'incarnation':1
            1510 leaf0 epoch_accepted 'term':2,'sequence':2,'nonce_age_us':4000
            1150 leaf0 rules 'held':0
            1510 leaf0 lease_began 'term':2
            2100 lab job_finished 'job':'j','shuffle':7,'maps':2,'reducers':1
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            2200 lab night_ended 'files':{'all.jsonl':9,'controller2.1.jsonl':0} | controller2.1.jsonl is missing
            2200 lab night_ended 'files':{'all.jsonl':999999}                    | all.jsonl is missing or cut short
            2200 lab night_ended 'x':0;9 disks1 disk_idle 'disk':0               | agent1's host ran, but it has no
            """)
    void aNodesWholeFileIsMissed(String events, String violation) throws IOException {
        assertThat(judge(CLEAN + "5 lab night_began 'policy':'foreflow'\n" + events.replace(';', '\n'))
                        .violations())
                .singleElement()
                .asString()
                .startsWith("evidence: " + violation);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "3, true", "6, false"})
    void zerosAreNoHistoryButATornLineIs(int kept, boolean broken) throws IOException {
        Files.writeString(directory.resolve("agent7.1.jsonl"), "{\"at_u".substring(0, kept) + "\0".repeat(6 - kept));

        assertThat(judge(
                                CLEAN
                                        + "5 lab night_began 'policy':'foreflow'\n2200 lab night_ended 'files':{'agent7.1.jsonl':6}")
                        .breaks(Promise.EVIDENCE))
                .isEqualTo(broken);
    }

    @Test
    void theLaunchersFileIsMissed() throws IOException {
        assertThat(judge("1 disks0 disk_idle 'disk':0,'since_us':0").breaks(Promise.EVIDENCE))
                .isTrue();
    }

    /** A job runs from 100 s until it fails at 200 s, and another follows it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | 10000 lab fault_began FAULT,'from_us':10000000;60000 lab fault_ended 'fault':1
            true  | 10000 lab fault_began FAULT,'from_us':10000000;101000 lab fault_ended 'fault':1
            false | 10000 lab fault_began FAULT,'from_us':10000000;116000 lab fault_ended 'fault':1
            true  | 10000 lab hardware_died 'for_us':5000000
            false | 10000 lab hardware_died 'for_us':95000000
            false | 10000 lab hardware_died 'for_us':0
            """)
    void onlyAFaultThatMetAJobExcusesIt(boolean broken, String events) throws IOException {
        String jobs = """
                100000 lab job_started 'job':'k','shuffle':8
                200000 lab job_failed 'job':'k','shuffle':8
                200001 lab job_failed 'job':'next','shuffle':9
                """;
        String fault = "'fault':1,'kind':'pause','nodes':['spine1'],'removes_controller':false";
        assertThat(judge(CLEAN + jobs + events.replace("FAULT", fault).replace(';', '\n'))
                        .violations())
                .hasSize(broken ? 1 : 0);
    }

    @Test
    void aCleanHistoryPasses() throws IOException {
        Verdict verdict = judge(CLEAN);

        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.fallbackMaxMs()).isEqualTo(141);
        assertThat(verdict.evidence())
                .containsEntry("transfers_across_failovers", 2L)
                .containsEntry("blocks_checked", 2L)
                .containsEntry("placement_gap_max_ms", 511.0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            [[1,3]]}] | [[1,2]]}] | durability: the leader of term 2 lacks 1 acknowledged transfers of agent0
            950 agent0 ended | 1450 agent0 ended | durability: the leader of term 2 lacks 1
            1600 agent0 receiver_started | 1700 agent0 receiver_started | durability: the transfers of agent0 were cancelled as agent_restarted
            agent_restarted | agent_silent | durability: the transfers of agent0 were cancelled as agent_silent
            'term':2,'sequence':4 | 'term':2,'sequence':0 | epochs: agent0 accepted epoch (2, 0) after (2, 1)
            'term':2,'sequence':1 | 'term':1,'sequence':10 | epochs: agent0 accepted a message of term 1 after term 2
            took_office 'term':2 | took_office 'term':1 | epochs: term 1 was used before
            [222,111] | [222,112] | bytes: reducer 0 got bytes that map 0 did not write
            [1,0],'sizes':[20,10],'checksums':[222,111] | [1,1],'sizes':[20,20],'checksums':[222,222] | bytes: reducer 0 got map 1's block twice
            'maps':[1,0] | 'maps':[1] | bytes: reducer 0 ended without map 0's block
            'whole':true | 'whole':false | bytes: job j finished without reducer 0
            1140000 | 1201000 | fallback: agent0 steered a chunk 201 ms after fault 0
            9,'nonce_age_us':5000 | 9,'nonce_age_us':90000 | fallback: agent0 steered a chunk 240 ms after it sent the last nonce
            910 agent0 acknowledged | 1490 agent0 acknowledged | fallback: agent0 steered a chunk 240 ms after an announcement
            8,'nonce_age_us':5000 | 8,'nonce_age_us':161000 | epochs: agent0 accepted a nonce 161 ms old
            'held':0 | 'held':2 | fallback: leaf0 kept rules
            lab job_finished | lab something_else | fallback: job j never ended
            lab job_finished | lab job_failed | fallback: job j failed, and no machine or link was out
            lab job_finished | lab job_failed | evidence: every job failed
            steered 'term':1,'first_us':1100000,'last_us':1140000 | ordered 'term':1,'first_us':1100000,'last_us':1201000 | fallback: agent0 ordered fetches by a plan 201 ms after fault 0
            """)
    void eachFlawIsFound(String good, String bad, String violation) throws IOException {
        assertThat(CLEAN).containsOnlyOnce(good);
        assertThat(judge(CLEAN.replace(good, bad)).violations()).anyMatch(found -> found.startsWith(violation));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "leader_knows",
                "took_office",
                "steered",
                "epoch_accepted",
                "receiver_started",
                "announced",
                "fault_began",
                "job_started",
                "job_finished",
                "map_output",
                "fetched",
                "night_began",
                "night_ended",
                "lease_began",
                ".*"
            })
    void aHistoryThatHasLostOneKindOfEventFails(String event) throws IOException {
        String night = CLEAN + """
                5 lab night_began 'policy':'foreflow'
                1101 leaf0 saw_marks 'host':0,'last_us':1101000
                1900 lab fault_ended 'fault':0
                2200 lab night_ended 'x':0
                """;
        assertThat(judge(night).violations()).isEmpty();
        assertThat(judge(night.replaceAll("(?m)^\\d+ \\S+ " + event + " .*\n", ""))
                        .violations())
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"host, 15000, false", "host, 14000, true", "controller, 60000, true"})
    void onlyALongOutageExcusesAFailedJob(String struck, int millis, boolean broken) throws IOException {
        String failure = """
                3000 lab job_started 'job':'k','shuffle':8
                3000 lab fault_began 'fault':1,'kind':'kill','nodes':['%s1'],'from_us':3000000,'removes_controller':false
                %d lab job_failed 'job':'k','shuffle':8
                """.formatted(struck.replace("host", "agent"), 3000 + millis);
        assertThat(judge(CLEAN + failure).breaks(Promise.FALLBACK)).isEqualTo(broken);
    }

    /** A fetch that needs disks 0 and 1 has waited from 3 s to 12 s. Disk 0 has been idle throughout. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | 11900 disks0 disk_idle 'disk':1,'since_us':6000000
            false | 11900 disks0 disk_idle 'disk':1,'since_us':7000000
            false | 11900 disks0 disk_idle 'disk':2,'since_us':0
            false | 11900 disks1 disk_idle 'disk':1,'since_us':0
            """)
    void aFetchMayNotWaitLongAtIdleDisks(boolean broken, String other) throws IOException {
        String wait = """
                11900 disks0 disk_idle 'disk':0,'since_us':0
                12000 agent0 waiting 'disks':[0,1],'since_us':3000000
                """;
        assertThat(judge(CLEAN + wait + other).breaks(Promise.FALLBACK)).isEqualTo(broken);
    }

    /** A replica that restarts in a container has the same process id, and so writes on in the same file. */
    @Test
    void aLeaderMayBecomeActiveAgainInItsTermButMayNotWinItAgain() throws IOException {
        String again = CLEAN + "2300 controller1 took_office 'term':2\n";

        assertThat(judge(again).violations()).isEmpty();
        assertThat(judge(again + "2200 controller1 leader_knows 'term':2,'books':[]\n")
                        .violations())
                .anyMatch(found -> found.startsWith("epochs: term 2 was used before"));
    }

    @Test
    void aNightOfRealJobsMustHaveFinishedOne() throws IOException {
        String night = "1 lab night_began 'policy':'stock'\n9 lab night_ended 'jobs':2,'jobs_failed':%d\n";

        assertThat(judge(night.formatted(1)).violations()).isEmpty();
        assertThat(judge(night.formatted(2)).breaks(Promise.EVIDENCE)).isTrue();
    }

    @Test
    void placementThatNeverResumedIsReported() throws IOException {
        String night = CLEAN + "5 lab night_began 'policy':'foreflow'\n%d lab night_ended 'x':0\n";

        assertThat(judge(night.formatted(2200)).evidence()).doesNotContainKey("placement_lost_ms");
        assertThat(judge(night.formatted(9610)).evidence()).containsEntry("placement_lost_ms", 8000.0);
    }

    @ParameterizedTest
    @CsvSource({
        "report_refused, 3300, true",
        "lease_began, 3300, true",
        "session_began, 3300, false",
        "session_began, 3301, true"
    })
    void anAnnouncementIsTimedAgainOnlyInANewSession(String event, int lastMs, boolean broken) throws IOException {
        String unanswered = """
                3000 agent0 announced 'incarnation':6,'sequences':[[0,1]]
                3100 agent0 %s 'term':2
                3290 agent0 epoch_accepted 'term':2,'sequence':9,'nonce_age_us':5000
                3400 agent0 steered 'term':2,'first_us':3295000,'last_us':%d000,'chunks':4
                """;
        assertThat(judge(CLEAN + unanswered.formatted(event, lastMs)).breaks(Promise.FALLBACK))
                .isEqualTo(broken);
    }

    /** The agent's last answered nonce is of 1605 ms. */
    @ParameterizedTest
    @CsvSource({
        "1185, , false",
        "1186, , true",
        "1805, , false",
        "1806, , true",
        "2700, rack0/host0, false",
        "2700, rack0/host0/agent, true"
    })
    void aMarkedPacketIsJudgedWhateverItsAgentSays(int sentMs, @Nullable String paused, boolean broken)
            throws IOException {
        String packet = "%1$d forwarder0 sent_marked 'first_us':%1$d000,'last_us':%1$d000\n".formatted(sentMs);
        String pause =
                "1700 lab fault_began 'fault':1,'kind':'pause','target':'%s','nodes':['agent0'],'from_us':1700000,'removes_controller':false";

        assertThat(judge(CLEAN + packet + (paused == null ? "" : pause.formatted(paused)))
                        .breaks(Promise.FALLBACK))
                .isEqualTo(broken);
    }

    @ParameterizedTest
    @CsvSource({"200, false", "201, true", "60000, true"})
    void aHookThatIsMerelySlowBreaksThePromiseEvenWithNoFault(int afterMs, boolean broken) throws IOException {
        assertThat(judgeMarkWithNoFault(afterMs).breaks(Promise.FALLBACK)).isEqualTo(broken);
    }

    @ParameterizedTest
    @CsvSource({"1499, false", "1501, true"})
    void aMachineThatWakesSendsNoPacketWithADeposedLeadersMark(int sentMs, boolean broken) throws IOException {
        String packet = "%1$d forwarder0 sent_marked 'first_us':%1$d000,'last_us':%1$d000".formatted(sentMs);

        assertThat(judge(CLEAN + packet).breaks(Promise.EPOCHS)).isEqualTo(broken);
    }

    /** The packet leaves so long after the agent's last answered nonce. */
    private Verdict judgeMarkWithNoFault(int afterMs) throws IOException {
        return judge(CLEAN + """
                1550 lab fault_ended 'fault':0
                %1$d forwarder0 sent_marked 'first_us':%1$d000,'last_us':%1$d000
                """.formatted(1605 + afterMs));
    }

    @Test
    void theFallbackLastsUntilTheLastMarkedPacket() throws IOException {
        assertThat(judge(CLEAN + "1180 forwarder0 sent_marked 'first_us':1160000,'last_us':1170000")
                        .fallbackMaxMs())
                .isEqualTo(171);
    }

    @Test
    void placementHasResumedWhenTheLastAgentHasALease() throws IOException {
        String slowAgent = """
                900 agent1 announced 'incarnation':9,'sequences':[[0,1]]
                1150 agent1 lease_ended 'term':1
                1900 agent1 lease_began 'term':2
                """;
        assertThat(judge(CLEAN + slowAgent).evidence()).containsEntry("placement_gap_max_ms", 901.0);
    }

    @Test
    void aFailoverMayBeOverBeforeItsFaultIsRecorded() throws IOException {
        String late = CLEAN.replace("1000 lab fault_began", "1550 lab fault_began");
        assertThat(judge(late).evidence()).containsEntry("placement_gap_max_ms", 511.0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"[[1,7]] | false", "[[1,6],[1,7]] | false", "[[1,6],[2,7]] | true", "[] | true"})
    void aLeaderMustKnowWhereAnAcknowledgedBlockWasBoundTo(String known, boolean broken) throws IOException {
        String bound = CLEAN.replace("[[1,3]]}]", "[[1,3]],'destinations':" + known + "}]") + """
        920 agent0 bound 'incarnation':5,'sequences':[[0,2]]
        930 agent0 binding_acknowledged 'incarnation':5,'term':1,'destinations':[[0,4],[1,7]]
        """;
        assertThat(judge(bound).violations()).hasSize(broken ? 1 : 0);
        assertThat(judge(bound).breaks(Promise.DURABILITY)).isEqualTo(broken);
    }

    @Test
    void aBindingIsAnAnnouncementThatNeedsItsOwnAnswer() throws IOException {
        assertThat(judge(CLEAN + "920 agent0 bound 'incarnation':5,'sequences':[[1,2]]\n")
                        .breaks(Promise.FALLBACK))
                .isTrue();
    }

    @Test
    void silenceJustifiesACancellationOnlyAfterTwoMinutes() throws IOException {
        String silence = """
                %1$d controller1 agent_silent 'term':2,'host':0,'incarnation':6
                %1$d controller1 cancelled 'cause':'agent_silent','book':{'host':0,'incarnation':6,'sequences':[]}
                """;
        assertThat(judge(CLEAN + silence.formatted(121_700)).violations()).isEmpty();
        assertThat(judge(CLEAN + silence.formatted(121_500)).breaks(Promise.DURABILITY))
                .isTrue();
    }

    /** No host of the lab's ever takes another name. */
    @Test
    void aLeadersWordThatAHostHasGoneJustifiesNone() throws IOException {
        String gone = """
                5000 controller1 agent_gone 'term':2,'host':0,'incarnation':6
                5000 controller1 cancelled 'cause':'agent_silent','book':{'host':0,'incarnation':6,'sequences':[]}
                """;
        assertThat(judge(CLEAN + gone).breaks(Promise.DURABILITY)).isTrue();
    }

    @Test
    void predictionsAreMeasuredBeyondEachTasksFirstRequests() throws IOException {
        String fetches = """
                3000 agent1 announced 'incarnation':9,'sequences':[[0,8]]
                3100 agent1 served 'destination':2,'first_partition':0,'end_partition':3,'predicted':false,'lasted_us':90000,%1$s10
                3200 agent1 served 'destination':2,'first_partition':0,'end_partition':3,'predicted':true,'lasted_us':190000,%1$s10
                3300 agent1 served 'destination':2,'first_partition':1,'end_partition':2,'predicted':true,'lasted_us':90000,%1$s10
                3400 agent1 served 'destination':2,'first_partition':2,'end_partition':3,'predicted':false,'lasted_us':90000,%1$s10
                3500 agent1 served 'destination':2,'first_partition':3,'end_partition':4,'predicted':true,'lasted_us':90000,%1$s11
                3600 agent1 ended 'incarnation':9,'cause':'completed','sequences':[[0,5]]
                3600 agent1 ended 'incarnation':9,'cause':'mispredicted','sequences':[[5,7]]
                """.formatted("'shuffle':'s','complete':true,'size_bytes':10,'sent_bytes':");
        assertThat(judge(fetches).evidence())
                .containsEntry("beyond_first_requests_share", 0.4)
                .containsEntry("predicted_share_beyond_first_requests", 0.5)
                .containsEntry("predicted_sizes_checked", 3L)
                .containsEntry("predicted_sizes_wrong", 1L)
                .containsEntry("predictions_cancelled", 2L)
                .containsEntry("predictions_pending", 1L);
    }

    @Test
    void anEventWithoutItsFieldsIsBadInput() {
        assertThatThrownBy(() -> judge(CLEAN.replace("'last_us'", "'end_us'")))
                .isInstanceOf(BadInputException.class)
                .hasMessage("all.jsonl:14: the event has no 'last_us'");
    }

    private Verdict judge(String shorthand) throws IOException {
        String lines = shorthand
                .lines()
                .map(line -> line.replaceFirst(
                        "(?<ms>\\d+) (\\S+) (\\S+) (.*)", "{'at_us':${ms}000,'node':'$2','event':'$3',$4}\n"))
                .collect(Collectors.joining());
        Files.writeString(
                directory.resolve("all.jsonl"), lines.replace(":0000,", ":0,").replace('\'', '"') + "{\"at_us\":torn");
        return Checker.judge(directory);
    }
}
