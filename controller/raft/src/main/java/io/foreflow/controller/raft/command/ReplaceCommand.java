package io.foreflow.controller.raft.command;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import io.foreflow.controller.raft.net.OperatorClient;
import io.foreflow.wire.replica.Hello;
import java.io.PrintWriter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code foreflow replica replace}. */
@Command(
        name = "replace",
        description = {
            "Give a replica's place to a new machine, with no restart of the others.",
            "First start the new controller with the same number and an empty directory."
                    + " Then give its address in that number's place in --peers."
        })
final class ReplaceCommand implements Callable<Integer> {
    private static final long POLL_MILLIS = 100;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "NUMBER", description = "The replica that is gone.")
    private int replaced;

    @Mixin
    private ClusterOptions cluster;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            defaultValue = "60",
            description = "How long it may take to catch up (default: ${DEFAULT-VALUE}).")
    private int waitSeconds;

    @Override
    public Integer call() throws InterruptedException {
        List<Address> peers = cluster.peers();
        if (replaced < 0 || replaced >= peers.size()) {
            throw new BadInputException("--peers has no replica " + replaced + "; numbers start at 0");
        }
        PrintWriter out = spec.commandLine().getOut();
        try (OperatorClient client = cluster.connect()) {
            // The newcomer hears from all or joins none, so nothing is changed unless all are there.
            List<Hello.Standing> standings = IntStream.range(0, peers.size())
                    .mapToObj(replica -> requireRunning(client, replica))
                    .toList();
            requireOneCluster(client, standings);
            requireNotSuperseded(standings);
            // Of two newcomers, neither can join until the others reach both.
            List<Integer> places = IntStream.range(0, peers.size())
                    .filter(place -> place == replaced || isNewcomer(standings.get(place)))
                    .boxed()
                    .toList();
            for (int place : places) {
                if (!tellOfMove(client, place, out)) {
                    return 1;
                }
            }
            out.println("Put that in 'replica.peers' of every controller, and its client port in 'controllers' of"
                    + " agents and switches. Then restart those agents, and the switches' reporters.");
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(waitSeconds);
            boolean allCaughtUp = true;
            for (int place : places) {
                allCaughtUp &= awaitCatchingUp(client, place, deadlineNanos, out);
            }
            return allCaughtUp ? 0 : 1;
        }
    }

    private static boolean isNewcomer(Hello.Standing standing) {
        return standing.getRole().equals("recovering") && standing.getTerm() == 0;
    }

    private boolean tellOfMove(OperatorClient client, int place, PrintWriter out) {
        List<Address> peers = cluster.peers();
        for (int replica = 0; replica < peers.size(); replica++) {
            if (replica != place
                    && client.tellOfMove(peers.get(replica), place, peers.get(place))
                            .isEmpty()) {
                out.println("Replica " + replica + " did not take the new address. See its log, and try again.");
                return false;
            }
        }
        out.println("The others now reach replica " + place + " at " + peers.get(place) + ".");
        return true;
    }

    /** Another cluster's replica would take the move, and pass it on to its own peers. */
    private void requireOneCluster(OperatorClient client, List<Hello.Standing> standings) {
        Map<Address, Long> names = new LinkedHashMap<>();
        for (int place = 0; place < standings.size(); place++) {
            names.put(cluster.peers().get(place), standings.get(place).getCluster());
        }
        // A newcomer has no cluster's name yet, so the replicas that it was started for stand in for it.
        IntStream.range(0, standings.size())
                .filter(place -> standings.get(place).getCluster() == 0)
                .boxed()
                .flatMap(place -> othersListedBy(standings.get(place), place))
                .filter(client::mayAsk)
                .forEach(peer -> names.computeIfAbsent(peer, address -> client.ask(address)
                        .map(answer -> answer.getStanding().getCluster())
                        .orElse(0L)));
        Collection<List<Address>> clusters = names.keySet().stream()
                .filter(address -> names.getOrDefault(address, 0L) != 0)
                .collect(groupingBy(names::get))
                .values();
        if (clusters.size() > 1) {
            throw new BadInputException(
                    clusters.stream().map(Object::toString).sorted().collect(joining(" and "))
                            + " belong to different clusters, so nothing was changed. Check --peers, the newcomer's 'replica.peers',"
                            + " and that it started with an empty directory");
        }
    }

    private static Stream<Address> othersListedBy(Hello.Standing standing, int ownPlace) {
        return IntStream.range(0, standing.getPeersCount())
                .filter(place -> place != ownPlace)
                .mapToObj(place -> Address.parse(standing.getPeers(place)));
    }

    /** A process that took part before its successor did lacks what that one has promised. */
    private void requireNotSuperseded(List<Hello.Standing> standings) {
        Hello.Standing newcomer = standings.get(replaced);
        if (!newcomer.getRole().equals("recovering")
                && standings.stream().anyMatch(other -> generation(other) > generation(newcomer))) {
            throw new BadInputException(cluster.peers().get(replaced) + " has run since before another process took its"
                    + " place. Restart it, and try again");
        }
    }

    private long generation(Hello.Standing standing) {
        return standing.getGenerations(replaced);
    }

    private Hello.Standing requireRunning(OperatorClient client, int replica) {
        Address address = cluster.peers().get(replica);
        StringBuilder why = new StringBuilder();
        Hello answer = client.ask(address, why::append)
                .orElseThrow(() -> new BadInputException("replica " + replica + " does not answer at " + address + " ("
                        + why + "); every replica must be running"));
        if (answer.getStanding().getGenerationsCount() == 0) {
            throw new BadInputException(address + " runs a release that is too old for this command");
        }
        if (answer.getReplica() != replica
                || answer.getReplicaCount() != cluster.peers().size()) {
            throw new BadInputException(address + " is replica " + answer.getReplica() + " of "
                    + answer.getReplicaCount() + ", which is not its place in --peers");
        }
        return answer.getStanding();
    }

    private boolean awaitCatchingUp(OperatorClient client, int place, long deadlineNanos, PrintWriter out)
            throws InterruptedException {
        Address address = cluster.peers().get(place);
        long index = Long.MAX_VALUE;
        while (true) {
            Optional<Hello> answer = client.ask(address);
            // The old machine may go on committing until the newcomer has joined, so only then is the goal known.
            if (index == Long.MAX_VALUE
                    && answer.filter(newcomer -> newcomer.getStanding().getAppliedIndex() > 0)
                            .isPresent()) {
                index = cluster.peers().stream()
                        .flatMap(peer -> client.ask(peer).stream())
                        .filter(ListCommand::leads)
                        .mapToLong(leader -> leader.getStanding().getAppliedIndex())
                        .max()
                        .orElse(index);
            }
            boolean caughtUp = answer.isPresent() && answer.get().getStanding().getAppliedIndex() >= index;
            if (caughtUp || System.nanoTime() - deadlineNanos > 0) {
                out.println((place == replaced ? "It" : "Replica " + place) + " has " + (caughtUp ? "" : "not yet ")
                        + "caught up: " + ListCommand.describe(answer));
                return caughtUp;
            }
            Thread.sleep(POLL_MILLIS);
        }
    }
}
