package io.foreflow.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.ByteString;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.JsonOption;
import io.foreflow.common.settings.Scalars;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.protocol.roster.Roster;
import io.foreflow.protocol.roster.RosterClient;
import io.foreflow.wire.roster.ClusterPolicy;
import io.foreflow.wire.roster.Member;
import io.foreflow.wire.roster.Order;
import io.foreflow.wire.roster.Revocation;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code foreflow hosts}. */
@Command(
        name = "hosts",
        description = "List the hosts that have joined, or retire one, shut one out or let one back in.",
        footer = "Exits with 1 if it has shut out a name that no listed host has.")
final class HostsCommand implements Callable<Integer> {
    /** At most one is given. */
    static final class Change {
        private final Order.Builder order = Order.newBuilder();

        @Option(
                names = "--retire",
                paramLabel = "NAME",
                description = "Free the name of a host that has gone, without waiting.")
        void retire(@Nullable String name) {
            Optional.ofNullable(name).ifPresent(order::setRetire);
        }

        @Option(
                names = "--shut-out",
                paramLabel = "NAME",
                description = "Refuse this host and its name, and void every token so far.")
        void shutOut(@Nullable String name) {
            Optional.ofNullable(name).ifPresent(order::setShutOut);
        }

        @Option(
                names = "--let-in",
                paramLabel = "NAME",
                description = "Let a machine join under this name again, with a new token.")
        void letIn(@Nullable String name) {
            Optional.ofNullable(name).ifPresent(order::setLetIn);
        }

        @Option(names = "--void-tokens", description = "Void every token so far. Hosts that have joined stay.")
        void voidTokens(boolean given) {
            if (given) {
                order.setVoidTokens(true);
            }
        }
    }

    private record Host(int number, String name, String address, String state, String since, String rack) {
        static Host of(Member member) {
            return new Host(
                    member.getNumber(),
                    member.getName(),
                    member.getAddress(),
                    Scalars.format(member.getState()),
                    Instant.ofEpochSecond(member.getSinceSeconds()).toString(),
                    member.getRackName());
        }
    }

    /** The last two say what this command's own order has done. */
    private record Report(
            List<Host> hosts,
            List<String> otherNamesShutOut,
            List<String> retiredWithoutNumber,
            List<String> otherKeysRefused,
            boolean tokensRevoked) {}

    @Option(names = "--config", paramLabel = "FILE", required = true, description = "The agents' settings.")
    private Path file;

    @Option(
            names = "--certs",
            paramLabel = "DIR",
            required = true,
            description = "Where the authority's and the operator's certificates are.")
    private Path certificates;

    @ArgGroup
    private Change change = new Change();

    @Mixin
    private JsonOption json = new JsonOption();

    @Override
    public Integer call() throws JsonProcessingException {
        SettingsFile<AgentConfig> settings = SettingsFile.read(file, AgentConfig.class);
        if (settings.value().join().isEmpty()) {
            throw settings.errorAt("this cluster's hosts are in its topology file", "topology");
        }
        TokenRevocations tokenRevocations = new TokenRevocations(certificates);
        Order order = change.order
                .setTokenRevocationMin(tokenRevocations.nextAt(Instant.now()))
                .build();
        Roster roster = RosterClient.askAsOperator(settings.value().controllers(), certificates, order);
        List<Member> members = roster.members();
        List<String> unlisted = roster.standingRevocations()
                .map(Revocation::getName)
                .filter(name -> members.stream()
                        .noneMatch(member ->
                                member.getName().equalsIgnoreCase(name) && member.getState() == Member.State.SHUT_OUT))
                .distinct()
                .toList();
        boolean revokesTokens = order.hasShutOut() || order.hasVoidTokens();
        Report report = new Report(
                members.stream().map(Host::of).toList(),
                unlisted,
                roster.numberless().map(Member::getName).distinct().toList(),
                order.hasShutOut() ? othersRefusedWith(order.getShutOut(), roster) : List.of(),
                revokesTokens);
        if (!json.printIfWanted(report)) {
            print(report, order.getShutOut());
        }
        if (revokesTokens) {
            tokenRevocations.hear(roster.policy().getTokenRevocation());
        }
        if (unlisted.contains(order.getShutOut())
                && roster.predecessors().map(Member::getName).noneMatch(order.getShutOut()::equalsIgnoreCase)) {
            System.err.println(
                    "foreflow: no host named " + order.getShutOut()
                            + " is listed. The name is shut out all the same, so if it is mistyped, run this again with the right one");
            return 1;
        }
        return 0;
    }

    /** The shut-out is the policy's last change, and the entries that have lost their keys by it have its version. */
    private static List<String> othersRefusedWith(String shutOut, Roster after) {
        ClusterPolicy policy = after.policy();
        List<ByteString> revoked = policy.getRevocationsList().stream()
                .filter(revocation -> revocation.getTokenRevocation() == policy.getTokenRevocation())
                .flatMap(revocation -> revocation.getKeyDigestsList().stream())
                .toList();
        return Stream.concat(
                        after.members().stream().filter(member -> member.getVersion() == policy.getVersion()),
                        after.predecessors().filter(member -> revoked.contains(member.getKeyDigest())))
                .map(Member::getName)
                .filter(name -> !name.equalsIgnoreCase(shutOut))
                .distinct()
                .toList();
    }

    private static void print(Report report, String shutOut) {
        int width = report.hosts().stream()
                .mapToInt(host -> host.name().length())
                .max()
                .orElse(0);
        String row = "%-6s  %-" + Math.max(4, width) + "s  %-15s  %-8s  %-20s  %s%n";
        System.out.printf(row, "NUMBER", "HOST", "ADDRESS", "STATE", "SINCE", "RACK");
        report.hosts()
                .forEach(host -> System.out.printf(
                        row, host.number(), host.name(), host.address(), host.state(), host.since(), host.rack()));
        printNames("These names are shut out too: ", report.otherNamesShutOut());
        printNames("These are retired too, and their numbers have gone to others: ", report.retiredWithoutNumber());
        printNames(
                "The keys of these hosts are refused too, since " + shutOut + " held them or their certificate: ",
                report.otherKeysRefused());
        if (report.tokensRevoked()) {
            System.out.println("\nEvery token so far is void. New hosts need a new one, from 'foreflow token'.");
        }
    }

    private static void printNames(String heading, List<String> names) {
        if (!names.isEmpty()) {
            System.out.println("\n" + heading + String.join(", ", names));
        }
    }
}
