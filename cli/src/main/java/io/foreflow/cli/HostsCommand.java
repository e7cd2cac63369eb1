package io.foreflow.cli;

import com.google.protobuf.ByteString;
import io.foreflow.agent.server.AgentConfig;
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

    @Override
    public Integer call() {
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
        int width = members.stream()
                .mapToInt(member -> member.getName().length())
                .max()
                .orElse(0);
        String row = "%-6s  %-" + Math.max(4, width) + "s  %-15s  %-8s  %-20s  %s%n";
        System.out.printf(row, "NUMBER", "HOST", "ADDRESS", "STATE", "SINCE", "RACK");
        members.forEach(member -> System.out.printf(
                row,
                member.getNumber(),
                member.getName(),
                member.getAddress(),
                Scalars.format(member.getState()),
                Instant.ofEpochSecond(member.getSinceSeconds()),
                member.getRackName()));
        List<String> unlisted = roster.standingRevocations()
                .map(Revocation::getName)
                .filter(name -> members.stream()
                        .noneMatch(member ->
                                member.getName().equalsIgnoreCase(name) && member.getState() == Member.State.SHUT_OUT))
                .distinct()
                .toList();
        if (!unlisted.isEmpty()) {
            System.out.println("\nThese names are shut out too: " + String.join(", ", unlisted));
        }
        List<String> numberless =
                roster.numberless().map(Member::getName).distinct().toList();
        if (!numberless.isEmpty()) {
            System.out.println(
                    "\nThese are retired too, and their numbers have gone to others: " + String.join(", ", numberless));
        }
        if (order.hasShutOut()) {
            reportOtherKeys(order.getShutOut(), roster);
        }
        if (order.hasShutOut() || order.hasVoidTokens()) {
            tokenRevocations.hear(roster.policy().getTokenRevocation());
            System.out.println("\nEvery token so far is void. New hosts need a new one, from 'foreflow token'.");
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
    private static void reportOtherKeys(String shutOut, Roster after) {
        ClusterPolicy policy = after.policy();
        List<ByteString> revoked = policy.getRevocationsList().stream()
                .filter(revocation -> revocation.getTokenRevocation() == policy.getTokenRevocation())
                .flatMap(revocation -> revocation.getKeyDigestsList().stream())
                .toList();
        List<String> others = Stream.concat(
                        after.members().stream().filter(member -> member.getVersion() == policy.getVersion()),
                        after.predecessors().filter(member -> revoked.contains(member.getKeyDigest())))
                .map(Member::getName)
                .filter(name -> !name.equalsIgnoreCase(shutOut))
                .distinct()
                .toList();
        if (!others.isEmpty()) {
            System.out.println("\nThe keys of these hosts are refused too, since " + shutOut
                    + " held them or their certificate: " + String.join(", ", others));
        }
    }
}
