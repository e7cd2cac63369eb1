package io.foreflow.controller.node;

import static io.foreflow.controller.node.JoinedCluster.admits;
import static io.foreflow.controller.node.JoinedCluster.patiently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.common.tls.Token;
import io.foreflow.controller.node.JoinedCluster.Host;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.wire.roster.Bar;
import io.foreflow.wire.roster.Charter;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.Order;
import io.foreflow.wire.roster.RosterAnswer;
import io.foreflow.wire.roster.RosterQuestion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controllers lose their whole log. */
class LostRosterTest {
    @AutoClose
    private final JoinedCluster cluster = new JoinedCluster(1).start("");

    LostRosterTest() throws Exception {}

    @Test
    void aHostThatHasRestartedMeanwhileShowsTheLossAndGivesBackTheShutOuts() throws Exception {
        Host witness = cluster.join("witness");
        Host lost = cluster.join("lost");
        lost.vanish();
        long voiding =
                cluster.order(Order.newBuilder().setShutOut("lost")).charter().getVoiding();
        patiently().until(() -> Token.voidingsOutlasted(witness.certificates().own()) == voiding);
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
        TlsFiles operator = TlsFiles.in(cluster.certificates, NodeId.OPERATOR.toString());
        Certificates leaked = Certificates.read(operator);
        String older = Files.readString(operator.authority());
        Roster before = cluster.roster();
        Path copy = witness.files.directory().resolve("roster");
        Authority.existing(cluster.certificates).shutOut(NodeId.OPERATOR);
        Authority.existing(cluster.certificates).renew(NodeId.OPERATOR, List.of());
        Roster after =
                patiently().until(cluster::roster, roster -> !roster.charter().equals(before.charter()));
        patiently()
                .until(() -> RosterAnswer.parseFrom(Files.readAllBytes(copy))
                                .getChange()
                                .getVersion()
                        >= after.version());
        witness.vanish();
        cluster.loseLog();
        Files.writeString(operator.authority(), older);

        cluster.start("").join("witness").leased();

        assertThat(cluster.refusalOf(leaked, RosterQuestion.newBuilder())).isNotEmpty();
        assertThat(cluster.roster().isShortOf(after.extent())).isFalse();
        assertThat(before.isShortOf(after.extent()))
                .as("a backup that lacks only this is mended too")
                .isTrue();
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
        Charter altered = cluster.roster().charter().toBuilder()
                .addBars(Bar.newBuilder().setName("b"))
                .build();

        assertThat(cluster.refusalOf(
                        Token.read(cluster.root.resolve("token.pem")),
                        cluster.claim("a", "a").setLostTerm(5).setLostCharter(altered)))
                .isEmpty();

        assertThat(cluster.leader().ledgerWentBack()).isZero();
        assertThat(cluster.roster().standingBars()).isEmpty();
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
    void aHostThatWasOffDuringAShutOutJoinsAgainAndAStrangerWithAVoidTokenIsPutOut() throws Exception {
        cluster.join("away").vanish();
        cluster.join("lost").vanish();
        Host witness = cluster.join("witness");
        long voiding =
                cluster.order(Order.newBuilder().setShutOut("lost")).charter().getVoiding();
        patiently().until(() -> Token.voidingsOutlasted(witness.certificates().own()) == voiding);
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
}
