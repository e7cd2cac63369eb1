package io.foreflow.common.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.foreflow.common.BadInputException;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom a running node lets in, whatever is done to its files. */
class CurrentCertificatesTest {
    private static final NodeId SERVER = new NodeId(NodeId.Role.CONTROLLER, 0);
    private static final NodeId LOST = new NodeId(NodeId.Role.AGENT, 1);
    private static final NodeId OTHER = new NodeId(NodeId.Role.AGENT, 10);

    private final List<String> faults = new ArrayList<>();

    @TempDir
    Path directory;

    @TempDir
    Path host;

    @TempDir
    Path shared;

    private Authority authority;
    private TlsFiles deployed;
    private CurrentCertificates current;
    private List<X509Certificate> lost;
    private Instant now = Instant.now();

    @BeforeEach
    void start() throws IOException {
        authority = Authority.in(directory);
        deployed = TlsFiles.in(host, SERVER.toString());
        lost = chainOf(LOST);
        deliverAuthority();
        deliverPair(SERVER);
        current = new CurrentCertificates(Certificates.read(deployed), "CN=" + SERVER);
    }

    @Test
    void aShutOutNeedsNoRecordOfTheCertificate() throws IOException {
        Files.delete(authority.issue(LOST).key());
        Files.delete(directory.resolve(LOST + ".pem"));
        deleteFolder(directory.resolve("issued"));
        List<X509Certificate> second = chainOf(LOST);
        authority.shutOut(LOST);
        deliverAuthority();

        assertThat(admits(lost)).isFalse();
        assertThat(admits(second)).isFalse();
        assertThat(admits(chainOf(OTHER))).isTrue();
    }

    @Test
    void aDamagedCopyOfAnEarlierCertificateStopsNoShutOut() throws IOException {
        authority.renew(LOST, List.of());
        Files.writeString(
                directory.resolve(
                        "replaced/agent1-" + lost.get(0).getSerialNumber().toString(16) + ".pem"),
                "");
        authority.shutOut(LOST);
        deliverAuthority();

        assertThat(current.reread(now, faults::add).trust().shutOuts().serials())
                .contains(lost.get(0).getSerialNumber());
    }

    @Test
    void aRenewalLetsTheNodeBackUntilItsNextShutOut() throws IOException {
        for (int round = 0; round < 2; round++) {
            List<X509Certificate> before = chainOf(LOST);
            authority.shutOut(LOST);
            authority.renew(LOST, List.of());
            deliverAuthority();

            assertThat(admits(lost)).isFalse();
            assertThat(admits(before)).isFalse();
            assertThat(admits(chainOf(LOST))).isTrue();
        }
    }

    @Test
    void noCutOfTheAuthoritysFileLetsAnyoneInOrKeepsAnyoneOut() throws IOException {
        List<X509Certificate> other = chainOf(OTHER);
        authority.replace();
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();
        String whole = Files.readString(deployed.authority()).strip();

        for (int length = 0; length < whole.length(); length++) {
            Files.writeString(deployed.authority(), whole.substring(0, length));
            assertThatThrownBy(() -> Certificates.read(deployed), "a start with %d bytes", length)
                    .isInstanceOf(BadInputException.class);
            Certificates held = current.reread(now, faults::add);
            assertThat(held.trust().shutOuts().refuses(lost.get(0))).isTrue();
            assertThat(held.trust().authorities()).hasSize(2);
        }
        assertThat(admits(other)).isTrue();
    }

    @Test
    void aStaleFileUndoesNeitherAShutOutNorADrop() throws IOException {
        List<X509Certificate> ofTheFirstAuthority = chainOf(OTHER);
        authority.replace();
        String stale = deliverAuthority();
        for (NodeId node : authority.nodes()) {
            authority.renew(node, List.of());
        }
        deliverPair(SERVER);
        assertThat(admits(ofTheFirstAuthority)).isTrue();
        authority.dropEarlier();
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(ofTheFirstAuthority)).isFalse();

        Files.writeString(deployed.authority(), stale);
        assertThat(admits(ofTheFirstAuthority)).isFalse();
        assertThat(admits(chainOf(LOST))).isFalse();
        assertThat(admits(chainOf(OTHER))).isTrue();
        assertThat(faults).anyMatch(fault -> fault.contains("older than the one in use"));
    }

    @Test
    void aNewAuthorityReturnsAfterAStaleFileThatLackedIt() throws IOException {
        String stale = deliverAuthority();
        authority.replace();
        deliverAuthority();
        assertThat(admits(chainOf(OTHER))).isTrue();
        Files.writeString(deployed.authority(), stale);
        assertThat(admits(lost)).isTrue();

        deliverAuthority();
        assertThat(admits(chainOf(OTHER))).isTrue();
    }

    @Test
    void aShutOutCountsWhateverIsWrongWithTheNodesOwnPair() throws IOException {
        now = now.plus(Duration.ofDays(800));
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();

        Files.delete(deployed.key());
        List<X509Certificate> other = chainOf(OTHER);
        authority.shutOut(OTHER);
        authority.shutOut(SERVER);
        deliverAuthority();
        assertThat(admits(other)).isFalse();
    }

    @Test
    void anotherNodesPairAndAnotherClustersAuthorityAreLeftAlone(@TempDir Path elsewhere) throws IOException {
        Certificates before = current.reread(now, faults::add);
        deliverPair(OTHER);
        assertThat(current.reread(now, faults::add)).isEqualTo(before);
        assertThat(faults).singleElement().asString().contains("is for CN=agent10, not CN=controller0");

        deliverPair(SERVER);
        Authority foreign = Authority.in(elsewhere);
        Path file = foreign.issue(LOST).authority();
        foreign.shutOut(LOST);
        Files.copy(file, deployed.authority(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(current.reread(now, faults::add)).isEqualTo(before);
    }

    @Test
    void aStaleFileUndoesNoShutOutAtARestart() throws IOException {
        String stale = deliverAuthority();
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();

        Files.writeString(deployed.authority(), stale);
        assertThat(restart().objectionTo(lost)).isPresent();
        assertThat(restart().objectionTo(lost)).isPresent();
        assertThat(admits(chainOf(OTHER))).isTrue();
        authority.renew(LOST, List.of());
        assertThat(admits(chainOf(LOST))).isTrue();
    }

    /** The drop reaches the node while it is down. Then each of its earlier sets of files comes back. */
    @Test
    void aStaleFileRevivesNoDroppedAuthorityAtARestart() throws IOException {
        String firstOnly = deliverAuthority();
        String firstCertificate = Files.readString(deployed.certificate());
        String firstKey = Files.readString(deployed.key());
        authority.replace();
        String both = deliverAuthority();
        assertThat(admits(lost)).isTrue();
        for (NodeId node : authority.nodes()) {
            authority.renew(node, List.of());
        }
        authority.dropEarlier();
        deliverPair(SERVER);
        deliverAuthority();
        assertThat(restart().objectionTo(lost)).isPresent();

        for (String stale : List.of(both, firstOnly)) {
            Files.writeString(deployed.authority(), stale);
            Certificates started = restart();
            assertThat(started.objectionTo(lost)).isPresent();
            assertThat(started.findFault(now)).isEmpty();
        }
        Files.writeString(deployed.certificate(), firstCertificate);
        Files.writeString(deployed.key(), firstKey);
        assertThat(restart().objectionTo(lost)).isPresent();
    }

    @Test
    void aRestartWithAStaleFileInMidChangeKeepsTheNewAuthorityAndNotesTheDrop(@TempDir Path backup) throws IOException {
        for (String name : List.of("authority.pem", "authority.key", SERVER + ".pem", SERVER + ".key")) {
            Files.copy(directory.resolve(name), backup.resolve(name));
        }
        List<X509Certificate> ofTheFirstAuthority = chainOf(OTHER);
        String stale = deliverAuthority();
        authority.replace();
        for (NodeId node : authority.nodes()) {
            authority.renew(node, List.of());
        }
        moveTo(directory, false);

        Files.writeString(deployed.authority(), stale);
        assertThat(restart().objectionTo(chainOf(OTHER))).isEmpty();

        authority.dropEarlier();
        deliverAuthority();
        assertThat(admits(ofTheFirstAuthority)).isFalse();
        Files.writeString(deployed.authority(), stale);
        authority = Authority.in(backup);
        deliverPair(SERVER);
        assertThat(admits(ofTheFirstAuthority)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "false, false", "true, false"})
    void aDropCountsThoughTheNodeMissedTheStepsBeforeIt(boolean restarts, boolean sawFirstStep, @TempDir Path elsewhere)
            throws IOException {
        String stale = deliverAuthority();
        authority.replace();
        if (sawFirstStep) {
            deliverAuthority();
        }
        assertThat(admits(lost)).isTrue();
        renewAllAndDrop();
        deliverAuthority();

        Certificates held = restarts ? restart() : current.reread(now, faults::add);
        assertThat(held.objectionTo(lost)).isPresent();

        Files.writeString(deployed.authority(), stale);
        assertThat(admits(lost)).isFalse();
        Certificates foreign = Certificates.read(Authority.in(elsewhere).issue(OTHER));
        Files.copy(foreign.files().authority(), deployed.authority(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(admits(foreign.chain())).isFalse();
        moveTo(directory, false);
        assertThat(admits(chainOf(LOST))).isTrue();
    }

    @Test
    void onlyANodeThatHasMovedToAnotherClusterStartsAfresh(@TempDir Path elsewhere) throws IOException {
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();
        directory = elsewhere;
        authority = Authority.in(elsewhere);
        deliverAuthority();
        assertThat(restart().trust().shutOuts().refuses(lost.get(0))).isTrue();

        deliverPair(SERVER);
        assertThat(restart().objectionTo(chainOf(LOST))).isEmpty();
    }

    @Test
    void aRunningNodeThatMovesToAFreshAuthorityLeavesItsShutOutsBehind(@TempDir Path elsewhere) throws IOException {
        authority.shutOut(LOST);
        authority.shutOut(SERVER);
        authority.renew(SERVER, List.of());
        moveTo(directory, false);
        String earlier = deliverAuthority();
        assertThat(admits(lost)).isFalse();

        moveTo(elsewhere, false);
        assertThat(admits(chainOf(LOST))).isTrue();
        assertThat(admits(lost)).isFalse();
        assertThat(restart().objectionTo(chainOf(LOST))).isEmpty();
        assertThat(faults).isEmpty();

        Files.writeString(deployed.authority(), earlier);
        assertThat(admits(chainOf(LOST))).isTrue();
        assertThat(restart().objectionTo(chainOf(LOST))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherClustersFilesThatAreTakenBackNeitherAddNorUndoAShutOut(boolean restarts, @TempDir Path elsewhere)
            throws IOException {
        Path home = directory;
        List<X509Certificate> other = chainOf(OTHER);
        String stale = deliverAuthority();
        authority.renew(LOST, List.of());
        deleteFolder(directory.resolve("replaced"));
        authority.shutOut(LOST);
        moveTo(home, restarts);
        Authority.in(elsewhere).issue(OTHER);
        Authority.in(elsewhere).shutOut(OTHER);
        moveTo(elsewhere, restarts);
        assertThat(admits(other)).isFalse();

        Files.writeString(home.resolve("authority.pem"), stale);
        moveTo(home, restarts);
        assertThat(admits(lost)).isFalse();
        assertThat(admits(other)).isTrue();
    }

    /** After a drop by commit 9b87c53a, nothing tells the node that the two authorities are of one cluster. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void filesFromBeforeAChangeThatTheNodeMissedUndoNoShutOut(boolean restarts, @TempDir Path backup)
            throws IOException {
        for (String name : List.of("authority.pem", "authority.key", SERVER + ".pem", SERVER + ".key")) {
            Files.copy(directory.resolve(name), backup.resolve(name));
        }
        authority.replace();
        authority.shutOut(LOST);
        authority.renew(SERVER, List.of());
        dropAsCommit9b87c53aDid();
        moveTo(directory, restarts);

        moveTo(backup, restarts);
        assertThat(admits(lost)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "false, 2", "true, 2"})
    void filesFromTheMiddleOfChangesThatTheNodeMissedUndoNoDrop(boolean restarts, int changes) throws IOException {
        List<String> stale = new ArrayList<>();
        List<List<X509Certificate>> dropped = new ArrayList<>();
        for (int change = 0; change < changes; change++) {
            dropped.add(chainOf(LOST));
            stale.add(0, Files.readString(directory.resolve("authority.pem")));
            authority.replace();
            stale.add(0, Files.readString(directory.resolve("authority.pem")));
            for (NodeId node : authority.nodes()) {
                authority.renew(node, List.of());
            }
            dropAsCommit9b87c53aDid();
        }
        moveTo(directory, restarts);

        for (String text : stale) {
            Files.writeString(deployed.authority(), text);
            Certificates held = restarts ? restart() : current.reread(now, faults::add);
            assertThat(dropped).allMatch(chain -> held.objectionTo(chain).isPresent());
            assertThat(held.objectionTo(chainOf(LOST))).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "{}", "{\"trusted\":[\"AAAA\"],\"dropped\":[],\"shut_outs\":{}}"})
    void aDamagedRecordStopsNoStartAndIsReplacedAtOnce(String damage) throws IOException {
        AcceptedTrust accepted = record(Optional.of(host));
        Files.writeString(host.resolve("accepted-trust.json"), damage);
        assertThat(accepted.load()).isEmpty();

        accepted.save(current.memory());

        assertThat(record(Optional.of(host)).load()).contains(current.memory());
    }

    /** Not even root can read through a link to itself, but a write replaces it. */
    @Test
    void aRecordThatCannotBeReadGivesWayOnlyToAChange() throws IOException {
        Path file = host.resolve("accepted-trust.json");
        Files.createSymbolicLink(file, file);
        AcceptedTrust accepted = record(Optional.of(host));
        assertThat(accepted.load()).isEmpty();
        for (int save = 0; save <= AcceptedTrust.LACKING_SAVES_MAX; save++) {
            accepted.save(current.memory());
        }
        assertThat(file).isSymbolicLink();
        assertThat(record(Optional.of(host)).load()).contains(current.memory());

        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();
        accepted.save(current.memory());

        assertThat(spareFolder()).isEmptyDirectory();
        assertThat(record(Optional.of(host)).load()).contains(current.memory());
    }

    @Test
    void aSpareRecordThatIsCleanedAwayReturnsThoughTheUsualOneCannotBeRead() throws IOException {
        Path file = host.resolve("accepted-trust.json");
        Files.createSymbolicLink(file, file);
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();
        AcceptedTrust accepted = record(Optional.of(host));
        assertThat(accepted.load()).isEmpty();
        accepted.save(current.memory());

        deleteFolder(spareFolder());
        for (int save = 0; save < AcceptedTrust.LACKING_SAVES_MAX; save++) {
            accepted.save(current.memory());
        }

        assertThat(record(Optional.of(host)).load()).contains(current.memory());
        assertThat(file).isSymbolicLink();
    }

    /** Otherwise systemd gives it a /var/tmp that is erased at each stop, or one that it cannot write. */
    @Test
    void theControllersUnitLetsASpareRecordOutlastAStop() throws IOException {
        assertThat(Files.readAllLines(Path.of("../dist/src/main/systemd/foreflow-controller.service")))
                .noneMatch(line -> line.startsWith("PrivateTmp="))
                .anyMatch(line -> line.startsWith("ReadWritePaths=") && line.contains("/var/tmp"));
    }

    @Test
    void anOlderRecordInTheNodesDirectoryHidesNoneBesideItsKey(@TempDir Path state) throws IOException {
        record(Optional.of(state)).save(current.memory());
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();
        record(Optional.empty()).save(current.memory());

        assertThat(record(Optional.of(state)).load()).contains(current.memory());
    }

    @Test
    void aFileFromAChangeThatTheNodeSawUndoesNoDropThatItMissed() throws IOException {
        authority.replace();
        String stale = deliverAuthority();
        assertThat(admits(lost)).isTrue();
        renewAllAndDrop();
        moveTo(directory, false);
        List<X509Certificate> ofTheSecondAuthority = chainOf(LOST);
        authority.replace();
        renewAllAndDrop();
        moveTo(directory, true);

        Files.writeString(deployed.authority(), stale);

        assertThat(restart().objectionTo(ofTheSecondAuthority)).isPresent();
        assertThat(admits(ofTheSecondAuthority)).isFalse();
        assertThat(admits(chainOf(LOST))).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecordBesideTheKeyReturnsAfterTheFolderIsMirroredFromAStaleCopy(boolean copyHasRecord) throws IOException {
        AcceptedTrust accepted = record(Optional.empty());
        accepted.save(current.memory());
        String stale = Files.readString(besideKey());
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();
        accepted.save(current.memory());

        Files.delete(besideKey());
        if (copyHasRecord) {
            Files.writeString(besideKey(), stale);
        }
        for (int save = 0; save < AcceptedTrust.LACKING_SAVES_MAX; save++) {
            accepted.save(current.memory());
        }

        assertThat(record(Optional.empty()).load()).contains(current.memory());
    }

    @Test
    void aNodeThatIsGivenADirectoryTakesItsRecordAlong(@TempDir Path state) throws IOException {
        record(Optional.empty()).save(current.memory());

        AcceptedTrust moved = record(Optional.of(state));
        assertThat(moved.load()).contains(current.memory());
        moved.save(current.memory());
        Files.delete(besideKey());

        assertThat(record(Optional.of(state)).load()).contains(current.memory());
    }

    @Test
    void aNodeThatCannotWriteItsRecordKeepsOneInTheSharedFolderUntilItCan() throws IOException {
        Optional<Path> state = unwritable();
        authority.shutOut(LOST);
        deliverAuthority();
        assertThat(admits(lost)).isFalse();
        AcceptedTrust accepted = record(state);
        accepted.save(current.memory());
        assertThat(record(state).load()).contains(current.memory());

        deleteFolder(spareFolder());
        for (int save = 0; save < AcceptedTrust.LACKING_SAVES_MAX; save++) {
            accepted.save(current.memory());
        }
        Files.delete(state.orElseThrow());
        AcceptedTrust mended = record(state);
        assertThat(mended.load()).contains(current.memory());
        mended.save(current.memory());

        assertThat(spareFolder()).isEmptyDirectory();
        assertThat(record(state).load()).contains(current.memory());
    }

    @ParameterizedTest
    @ValueSource(strings = {"open to all", "a link", "another user's"})
    void aSpareFolderThatOthersCouldHaveWrittenIsNeitherBelievedNorUsed(String kind) throws IOException {
        Optional<Path> state = unwritable();
        record(state).save(current.memory());
        Path folder = spareFolder();
        switch (kind) {
            case "open to all" -> Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxrwxrwx"));
            case "a link" -> Files.createSymbolicLink(folder, Files.move(folder, host.resolve("moved")));
            default -> {
                assumeTrue("root".equals(System.getProperty("user.name")), "needs root, to give a folder away");
                Files.setAttribute(folder, "unix:uid", 65534);
            }
        }

        assertThat(record(state).load()).isEmpty();
        assertThatThrownBy(() -> record(state).save(current.memory()))
                .hasRootCauseMessage(folder + " is not this user's alone");
    }

    /** Even for root. */
    private Optional<Path> unwritable() throws IOException {
        return Optional.of(Files.createSymbolicLink(host.resolve("state"), host.resolve("nowhere")));
    }

    private Path spareFolder() throws IOException {
        return shared.resolve("foreflow-trust-" + Files.getAttribute(shared, "unix:uid"));
    }

    private Path besideKey() {
        return host.resolve(SERVER + ".accepted-trust.json");
    }

    private AcceptedTrust record(Optional<Path> own) {
        return new AcceptedTrust(deployed, SERVER, own, shared);
    }

    private void dropAsCommit9b87c53aDid() throws IOException {
        Pem file = Pem.read(directory.resolve("authority.pem"));
        List<Object> kept = new ArrayList<>(file.certificates().subList(0, 1));
        kept.addAll(file.revocations());
        Files.writeString(file.file(), Pem.format(kept));
    }

    private void renewAllAndDrop() throws IOException {
        for (NodeId node : authority.nodes()) {
            authority.renew(node, List.of());
        }
        authority.dropEarlier();
    }

    private void moveTo(Path certs, boolean restarts) throws IOException {
        directory = certs;
        authority = Authority.in(certs);
        deliverAuthority();
        deliverPair(SERVER);
        Certificates held = restarts ? restart() : current.reread(now, faults::add);
        assertThat(held.chain()).isEqualTo(chainOf(SERVER));
    }

    private Certificates restart() {
        record(Optional.of(host)).save(current.memory());
        current = new CurrentCertificates(Certificates.read(deployed), "CN=" + SERVER);
        return current.resume(record(Optional.of(host)).load().orElseThrow(), faults::add);
    }

    private boolean admits(List<X509Certificate> chain) {
        return current.reread(now, faults::add).objectionTo(chain).isEmpty();
    }

    private List<X509Certificate> chainOf(NodeId node) throws IOException {
        return Certificates.read(authority.issue(node)).chain();
    }

    private String deliverAuthority() throws IOException {
        String text = Files.readString(directory.resolve("authority.pem"));
        Files.writeString(deployed.authority(), text);
        return text;
    }

    private void deliverPair(NodeId node) throws IOException {
        TlsFiles files = authority.issue(node);
        Files.copy(files.certificate(), deployed.certificate(), StandardCopyOption.REPLACE_EXISTING);
        Files.copy(files.key(), deployed.key(), StandardCopyOption.REPLACE_EXISTING);
    }

    private static void deleteFolder(Path folder) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        Files.delete(folder);
    }
}
