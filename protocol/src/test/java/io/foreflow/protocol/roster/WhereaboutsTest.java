package io.foreflow.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.foreflow.common.model.HadoopRacks;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.protocol.roster.Whereabouts.Place;
import io.foreflow.wire.roster.Member;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** 127.1 stands for a machine's name that its own /etc/hosts maps to loopback. */
class WhereaboutsTest {
    private static final String UNRESOLVED = "[fe80::1%absent]";

    private Optional<String> rack = Optional.empty();
    private List<String> addresses = List.of("127.0.0.1", "192.0.2.1");

    @ParameterizedTest
    @CsvSource({"127.1, 192.0.2.1", "localhost, 127.0.0.1", "127.0.0.1, 127.0.0.1"})
    void aHostBesideTheOnlyControllerJoinsAsLoopbackOnlyIfTheClusterIsWrittenSo(String controller, String expected)
            throws IOException {
        assertThat(under(controller).look("127.1", Roster.EMPTY).address()).isEqualTo(expected);
    }

    @Test
    void aHostWithNoRouteToItsControllersGuessesNoAddress() {
        assertThatIOException()
                .isThrownBy(() -> under(UNRESOLVED).look("127.1", listing("192.0.2.7")))
                .withMessageContaining("no route");
    }

    @Test
    void aLoneHostThatHasLostItsAddressStaysWhereItIsListed() throws IOException {
        addresses = List.of("127.0.0.1");

        assertThat(under("127.1").look("127.1", listing("192.0.2.7"))).isEqualTo(new Place("192.0.2.7", "/rack1"));
    }

    @Test
    void aHostKeepsItsListedRackUntilAnotherIsFound() throws IOException {
        Whereabouts whereabouts = under("127.1");
        assertThat(whereabouts.look("127.1", listing("192.0.2.1")).rack()).isEqualTo("/rack1");

        rack = Optional.of("/rack2");
        assertThat(whereabouts.look("127.1", listing("192.0.2.1")).rack()).isEqualTo("/rack2");
    }

    @Test
    void aHostDoesNotKeepItsListedRackAtAnotherAddress() throws IOException {
        assertThat(under("127.1").look("127.1", listing("192.0.2.7")))
                .isEqualTo(new Place("192.0.2.1", HadoopRacks.DEFAULT));
    }

    @Test
    void aPlaceIsClaimedOnceItHasBeenFoundTwiceRunning() throws IOException {
        Whereabouts whereabouts = under("127.1");
        whereabouts.look("127.1", Roster.EMPTY);
        whereabouts.look("127.1", Roster.EMPTY);
        addresses = List.of("192.0.2.7");

        whereabouts.look("127.1", Roster.EMPTY);
        assertThat(whereabouts.confirmed()).isEmpty();

        whereabouts.look("127.1", Roster.EMPTY);
        assertThat(whereabouts.confirmed()).map(Place::address).contains("192.0.2.7");
    }

    @Test
    void looksFromBeforeAnOutageConfirmNothing() throws IOException {
        Whereabouts whereabouts = under("127.1");
        whereabouts.look("127.1", listing("192.0.2.7"));
        whereabouts.look("127.1", listing("192.0.2.7"));

        whereabouts.noteOutage();
        assertThat(whereabouts.confirmed()).isEmpty();

        whereabouts.look("127.1", listing("192.0.2.7"));
        assertThat(whereabouts.confirmed()).isEmpty();

        whereabouts.look("127.1", listing("192.0.2.7"));
        assertThat(whereabouts.confirmed()).map(Place::address).contains("192.0.2.1");
    }

    @Test
    void aHostWhoseNameDoesNotResolveKeepsOnlyItsListedAddress() throws IOException {
        Whereabouts whereabouts = under("127.1");
        Roster known = listing(UNRESOLVED, "192.0.2.1");
        whereabouts.look(UNRESOLVED, known);
        addresses = List.of("198.51.100.1");
        assertThat(whereabouts.look(UNRESOLVED, known).address()).isEqualTo("198.51.100.1");

        addresses = List.of("198.51.100.1", "192.0.2.1");

        assertThat(whereabouts.look(UNRESOLVED, known).address()).isEqualTo("192.0.2.1");
    }

    @Test
    @ExpectedToFail(
            value = "nothing stored says that the listed address was the name's",
            withExceptions = AssertionError.class)
    void aRestartWhileItsNameDoesNotResolveLeavesAHostWhereItIsListed() throws IOException {
        addresses = List.of("198.51.100.1", "192.0.2.1");

        assertThat(under("127.1")
                        .look(UNRESOLVED, listing(UNRESOLVED, "192.0.2.1"))
                        .address())
                .isEqualTo("192.0.2.1");
    }

    private static InetAddress resolve(String address) {
        return new Address(address, 0).resolve().getAddress();
    }

    private static Roster listing(String address) {
        return listing("127.1", address);
    }

    private static Roster listing(String name, String address) {
        Member member = Member.newBuilder()
                .setName(name)
                .setAddress(address)
                .setRackName("/rack1")
                .build();
        return new Roster(1, List.of(member), Roster.EMPTY.policy());
    }

    private Whereabouts under(String controller) {
        return new Whereabouts(
                SettingsFile.parse("{token: token.pem}", JoinSettings.class),
                List.of(new Address(controller, 7600)),
                (name, address) -> rack,
                () -> addresses.stream().map(WhereaboutsTest::resolve));
    }
}
