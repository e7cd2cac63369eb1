package io.foreflow.controller.node;

import static io.foreflow.controller.node.JoinedCluster.admits;
import static io.foreflow.controller.node.JoinedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.common.tls.Token;
import io.foreflow.controller.node.JoinedCluster.Host;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.ClusterPolicy;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.Order;
import io.foreflow.wire.roster.Revocation;
import io.foreflow.wire.roster.RosterAnswer;
import io.foreflow.wire.roster.RosterQuestion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controllers lose their whole log. */
class LostRosterTest {
    @AutoClose
    private final JoinedCluster cluster = new JoinedCluster(1).start("");

    private final TlsFiles operator = TlsFiles.in(cluster.certificates, NodeId.OPERATOR.toString());

    LostRosterTest() throws Exception {}

    @Test
    void aHostThatHasRestartedMeanwhileShowsTheLossAndGivesBackTheShutOuts() throws Exception {
        Host witness = cluster.join("witness");
        Host lost = cluster.join("lost");
        lost.vanish();
        long tokenRevocation =
                cluster.order(Order.newBuilder().setShutOut("lost")).policy().getTokenRevocation();
        patiently()
                .until(() -> Token.revocationsOutlasted(witness.certificates().own()) == tokenRevocation);
        witness.vanish();
        cluster.loseLog();
        cluster.start("");

        Host again = cluster.join("witness").leased();

        patiently().until(() -> cluster.leader().ledgerWentBack() > 0);
        patiently()
                .until(
                        () -> cluster.refusalOf(lost.certificates(), cluster.claim("lost", "lost")),
                        text -> text.contains("lost is shut out"));
        patiently()
                .until(
                        () -> cluster.refusalOf(Token.read(cluster.root.resolve("token.pem")), cluster.claim("b", "b")),
                        text -> text.contains("void"));
        assertThat(again.admits(lost.files.tls())).isFalse();
    }

    @Test
    void aHostGivesBackAnOperatorsShutOutToAControllerWithAnOlderAuthorityFile() throws Exception {
        Host witness = cluster.join("witness");
        Certificates leaked = Certificates.read(operator);
        Roster before = cluster.roster();
        Roster after = loseOperatorsShutOut(witness);

        cluster.start("").join("witness").leased();

        assertThat(cluster.refusalOf(leaked, RosterQuestion.newBuilder())).isNotEmpty();
        assertThat(cluster.roster().isShortOf(after.extent())).isFalse();
        assertThat(before.isShortOf(after.extent()))
                .as("a backup that lacks only this is mended too")
                .isTrue();
    }

    /** With the longer names, it fills more than one entry of the log too. */
    @ParameterizedTest
    @ValueSource(ints = {30, 200})
    void aRosterOf2400HostsWithEightPredecessorsEachIsGivenBack(int nameLength) throws Exception {
        Host witness = cluster.join("witness");
        witness.vanish();
        Roster small = cluster.roster();
        List<Member> members = new ArrayList<>(small.members());
        for (int number = 1; number < 2400; number++) {
            List<Member> holders = new ArrayList<>();
            for (int holder = 0; holder < 9; holder++) {
                String id = "%032d".formatted(10 * number + holder);
                holders.add(members.get(0).toBuilder()
                        .setNumber(number)
                        .setName("h".repeat(nameLength - 5) + id.substring(27))
                        .setAddress("127.2.%d.%d".formatted(number / 250, 1 + number % 250))
                        .setKeyDigest(ByteString.copyFromUtf8(id))
                        .setState(Member.State.RETIRED)
                        .build());
            }
            members.add(holders.get(0).toBuilder()
                    .addAllPredecessors(holders.subList(1, 9))
                    .build());
        }
        Roster large = new Roster(small.version(), members, small.policy());
        byte[] seal = new NodeKey(cluster.signer.authority().getPublicKey(), cluster.signer.key())
                .sign(ByteString.copyFromUtf8("Foreflow's roster")
                        .concat(large.since(0).toByteString())
                        .toByteArray());
        cluster.loseLog();
        cluster.start("");
        Path copy = cluster.copy(witness, "again").directory().resolve("roster");
        Files.write(
                copy,
                RosterAnswer.newBuilder()
                        .setChange(large.since(0))
                        .setChecksum(large.checksum())
                        .setSeal(ByteString.copyFrom(seal))
                        .build()
                        .toByteArray());

        cluster.join("again", "token: token.pem, name: witness");

        patiently().until(cluster::servingNames, List.of("witness")::equals);
        assertThat(cluster.roster().numberless().count()).isEqualTo(8 * 2399);
    }

    @Test
    void nobodyAdmitsANumberThatTheRosterLacks() throws Exception {
        Host first = cluster.join("a");
        first.vanish();
        Host forgotten = cluster.join("b");
        forgotten.vanish();
        cluster.loseLog();
        cluster.start("").join("a");

        patiently().until(() -> admits(cluster.statuses.get(0), first.files.tls()));
        assertThat(admits(cluster.statuses.get(0), forgotten.files.tls())).isFalse();
    }

    @Test
    void aTokenAloneShowsNoLossAndNoUnsealedShutOutIsTaken() throws Exception {
        ClusterPolicy altered = cluster.roster().policy().toBuilder()
                .addRevocations(Revocation.newBuilder().setName("b"))
                .build();

        assertThat(cluster.refusalOf(
                        Token.read(cluster.root.resolve("token.pem")),
                        cluster.claim("a", "a").setLostTerm(5).setLostPolicy(altered)))
                .isEmpty();

        assertThat(cluster.leader().ledgerWentBack()).isZero();
        assertThat(cluster.roster().standingRevocations()).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "only the hosts still know of the shut-out", withExceptions = AssertionError.class)
    void aShutOutKeyIsRefusedBeforeAnyHostThatHadHeardOfItAsks() throws Exception {
        Host lost = cluster.join("lost");
        lost.vanish();
        cluster.order(Order.newBuilder().setShutOut("lost"));
        cluster.loseLog();
        cluster.start("");

        String refusal = patiently()
                .until(
                        () -> cluster.refusalOf(lost.certificates(), cluster.claim("lost", "lost")),
                        text -> text.isEmpty() || text.contains("shut out"));

        assertThat(refusal).contains("shut out");
    }

    @Test
    void aForgottenHostKeepsItsNumberAndItsRacksAndSoRunsOnWithItsTransfers() throws Exception {
        cluster.join("a").vanish();
        Host second =
                cluster.join("b", "token: token.pem, name: b, rack: /other").leased();
        cluster.loseLog();
        cluster.start("");

        patiently().failFast(() -> second.restarts.get() > 0).until(() -> cluster.servingNames()
                .equals(List.of("b")));

        assertThat(cluster.roster().members())
                .extracting(Member::getName, Member::getRack)
                .containsExactly(tuple("a", 0), tuple("b", 1));
        assertThat(second.leased().restarts).hasValue(0);
    }

    @Test
    void aHostThatWasOffDuringAShutOutJoinsAgainAndAStrangerWithARevokedTokenIsPutOut() throws Exception {
        cluster.join("away").vanish();
        cluster.join("lost").vanish();
        Host witness = cluster.join("witness");
        long tokenRevocation =
                cluster.order(Order.newBuilder().setShutOut("lost")).policy().getTokenRevocation();
        patiently()
                .until(() -> Token.revocationsOutlasted(witness.certificates().own()) == tokenRevocation);
        witness.vanish();
        cluster.loseLog();
        Host stranger = cluster.start("").join("stranger").leased();

        cluster.join("witness").leased();
        Host back = cluster.join("away");

        patiently()
                .failFast(() -> back.watch.refusal().isPresent())
                .until(cluster::servingNames, List.of("away", "witness")::equals);
        patiently()
                .until(() -> back.isLeased()
                        && !stranger.isLeased()
                        && stranger.watch.refusal().isPresent());
    }

    @Test
    void hostsJoinAgainThoughTheOperatorHasRepeatedAShutOutFirst() throws Exception {
        Host lost = cluster.join("lost");
        lost.vanish();
        cluster.join("sound").vanish();
        cluster.loseLog();
        cluster.start("").order(Order.newBuilder().setShutOut("lost"));

        Host back = cluster.join("sound");

        patiently().failFast(() -> back.watch.refusal().isPresent()).until(back::isLeased);
        assertThat(cluster.order(Order.newBuilder().setLetIn("lost"))
                        .objectionTo(lost.certificates().own()))
                .contains("has been shut out");
    }

    @Test
    void aForgottenHostWhoseNumberANewHostHasTakenRestartsAsAnother() throws Exception {
        cluster.join("b").vanish();
        cluster.loseLog();
        cluster.start("").join("new");
        Host second = cluster.join("b");

        patiently().until(() -> second.restarts.get() > 0 || second.isLeased());

        assertThat(second.restarts).hasPositiveValue();
        assertThat(second.sessions).hasValue(0);
        assertThat(second.files.number()).isEqualTo(1);
    }

    /** Returns the roster that had it, which only the witness still has. */
    private Roster loseOperatorsShutOut(Host witness) throws IOException {
        String older = Files.readString(operator.authority());
        Roster before = cluster.roster();
        Path copy = witness.files.directory().resolve("roster");
        Authority.existing(cluster.certificates).shutOut(NodeId.OPERATOR);
        Authority.existing(cluster.certificates).renew(NodeId.OPERATOR, List.of());
        Roster after =
                patiently().until(cluster::roster, roster -> !roster.policy().equals(before.policy()));
        patiently()
                .until(() -> RosterAnswer.parseFrom(Files.readAllBytes(copy))
                                .getChange()
                                .getVersion()
                        >= after.version());
        witness.vanish();
        cluster.loseLog();
        Files.writeString(operator.authority(), older);
        return after;
    }
}
