package io.foreflow.cli;

import static java.util.stream.Collectors.joining;

import io.foreflow.common.BadInputException;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.NodeId.Role;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.SettingsFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow certs}. */
@Command(
        name = "certs",
        description = {
            "Make, renew or shut out the certificates of nodes and of an operator.",
            "With a topology it makes those that are missing, so run it again after adding hosts."
        },
        footer = "Running nodes take up new files within seconds.")
final class CertsCommand implements Callable<Integer> {
    /** More than cores, since each node's files wait for the disk six times, and waits that overlap share a flush. */
    private static final int THREADS = 32;

    /** At most one is given. */
    static final class Change {
        @Option(
                names = "--renew",
                paramLabel = "NODE",
                split = ",",
                description = "Give these nodes, such as agent7, new keys and certificates. 'all' means every node"
                        + " that is not shut out.")
        List<String> renew = List.of();

        @Option(
                names = "--shut-out",
                paramLabel = "NODE",
                split = ",",
                description = "List every certificate of these nodes in authority.pem as refused.")
        List<String> shutOut = List.of();

        @Option(names = "--new-authority", description = "Sign with a new authority, and go on trusting the old one.")
        boolean newAuthority;

        @Option(names = "--drop-old-authority", description = "Trust only the newest authority.")
        boolean dropOldAuthority;
    }

    @Parameters(paramLabel = "TOPOLOGY", arity = "0..1", description = "The cluster's topology file.")
    private @Nullable Path topologyFile;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where the PEM files are kept.")
    private Path directory;

    @Option(
            names = "--controllers",
            paramLabel = "N",
            defaultValue = "3",
            description = "Replicas (default: ${DEFAULT-VALUE}).")
    private int controllers;

    @Option(
            names = "--controller-names",
            paramLabel = "HOST",
            split = ",",
            description = "Host names or addresses by which browsers reach the controllers, for their certificates.")
    private List<String> controllerNames = List.of();

    @Option(
            names = "--days",
            paramLabel = "N",
            defaultValue = "730",
            description = "How long new certificates of nodes last (default: ${DEFAULT-VALUE}).")
    private int days;

    @Option(
            names = "--were-shut-out",
            paramLabel = "NODE",
            split = ",",
            description = "With a topology, if it asks: the nodes that version 0.1 shut out and that are to stay so,"
                    + " or 'none'.")
    private List<String> wereShutOut = List.of();

    @ArgGroup
    private @Nullable Change change;

    @Override
    public Integer call() throws InterruptedException {
        if (days < 1 || days > 7300) {
            throw new BadInputException("--days must be from 1 to 7300");
        }
        try {
            if (topologyFile == null && !wereShutOut.isEmpty()) {
                throw new BadInputException("--were-shut-out needs a TOPOLOGY");
            } else if (change != null && topologyFile == null) {
                Authority authority = Authority.existing(directory).signingFor(Duration.ofDays(days));
                try (Closeable unused = Authority.lock(directory)) {
                    System.out.println(apply(change, authority));
                }
            } else if (change == null && topologyFile != null) {
                System.out.println(issueMissing(
                        SettingsFile.read(topologyFile, Topology.class).value()));
            } else {
                throw new BadInputException(
                        "give either a TOPOLOGY, or one of --renew, --shut-out, --new-authority and --drop-old-authority");
            }
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot write certificates to " + directory, e);
        }
        return 0;
    }

    private String issueMissing(Topology topology) throws IOException, InterruptedException {
        if (controllers < 1) {
            throw new BadInputException("--controllers must be at least 1");
        }
        Map<Role, Integer> counts = Map.of(
                Role.CONTROLLER, controllers,
                Role.AGENT, topology.hosts().size(),
                Role.LEAF, topology.countRacks(),
                Role.SPINE, topology.spines(),
                Role.OPERATOR, 1);
        List<NodeId> nodes = counts.entrySet().stream()
                .flatMap(count ->
                        IntStream.range(0, count.getValue()).mapToObj(index -> new NodeId(count.getKey(), index)))
                .toList();
        try (Closeable unused = Authority.lock(Files.createDirectories(directory))) {
            Authority authority = Authority.in(directory).signingFor(Duration.ofDays(days));
            accountForEarlierShutOuts(authority, nodes);
            forEach(nodes, node -> authority.issue(node, hostNamesOf(node)));
            return "Certificates are in " + directory + ". Give each node authority.pem and its own .pem and .key.\n"
                    + lineOnShutOuts(nodes, authority)
                    + "Keep authority.key off the cluster.";
        }
    }

    /** Empty if none of these nodes is shut out. */
    private static String lineOnShutOuts(Collection<NodeId> nodes, Authority authority) throws IOException {
        Set<NodeId> admitted = Set.copyOf(authority.nodes());
        String shutOut = nodes.stream()
                .filter(node -> !admitted.contains(node))
                .map(NodeId::toString)
                .collect(joining(", "));
        return shutOut.isEmpty() ? "" : "Still shut out: " + shutOut + ". --renew NODE lets one back in.\n";
    }

    private void accountForEarlierShutOuts(Authority authority, List<NodeId> nodes) throws IOException {
        if (!wereShutOut.isEmpty()) {
            List<NodeId> named = wereShutOut.equals(List.of("none")) ? List.of() : parse(wereShutOut);
            for (NodeId node : named) {
                if (!nodes.contains(node)) {
                    throw new BadInputException("--were-shut-out: this cluster has no " + node);
                }
            }
            authority.nameEarlierShutOuts(named);
        }
        List<NodeId> doubtful = authority.findDoubtful(nodes);
        if (!doubtful.isEmpty()) {
            throw new BadInputException("nothing was signed: an earlier version shut out a certificate that is no"
                    + " longer in " + directory + ", and it may be that of a node which has none there, such as "
                    + doubtful.stream().map(NodeId::toString).sorted().limit(5).collect(joining(", "))
                    + ". Run this once with --were-shut-out and all nodes that are to stay shut out, or with"
                    + " --were-shut-out none");
        }
    }

    private String apply(Change asked, Authority authority) throws IOException, InterruptedException {
        if (asked.newAuthority) {
            authority.replace();
            return "A new authority signs from now on. Give every node authority.pem, and then run --renew all.";
        } else if (asked.dropOldAuthority) {
            authority.dropEarlier();
            return "Only the newest authority is trusted. Give every node authority.pem.";
        } else if (!asked.shutOut.isEmpty()) {
            for (NodeId node : parse(asked.shutOut)) {
                authority.shutOut(node);
            }
            return "Shut out " + String.join(", ", asked.shutOut) + ". Give every other node authority.pem.";
        }
        boolean isAll = asked.renew.equals(List.of("all"));
        List<NodeId> nodes = isAll ? authority.nodes() : parse(asked.renew);
        forEach(nodes, node -> authority.renew(node, hostNamesOf(node)));
        return (isAll ? lineOnShutOuts(authority.signedNodes(), authority) : "") + "Renewed " + nodes.size()
                + " certificate(s). Give each of those nodes its own .pem and .key.";
    }

    private interface Step {
        void take(NodeId node) throws IOException;
    }

    /** Every step that has begun ends, even after one has failed, so that no key is left without its certificate. */
    private static void forEach(List<NodeId> nodes, Step step) throws IOException, InterruptedException {
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        try {
            for (Future<Void> done : threads.invokeAll(nodes.stream()
                    .<Callable<Void>>map(node -> () -> {
                        step.take(node);
                        return null;
                    })
                    .toList())) {
                done.get();
            }
        } catch (ExecutionException e) {
            if (e.getCause() instanceof IOException failure) {
                throw failure;
            }
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        } finally {
            threads.shutdown();
        }
    }

    private List<String> hostNamesOf(NodeId node) {
        return node.role() == Role.CONTROLLER ? controllerNames : List.of();
    }

    private static List<NodeId> parse(List<String> names) {
        return names.stream()
                .map(name -> NodeId.parse(name)
                        .orElseThrow(() -> new BadInputException(
                                "'" + name + "' is not a node such as agent7, controller0 or operator0")))
                .distinct()
                .toList();
    }
}
