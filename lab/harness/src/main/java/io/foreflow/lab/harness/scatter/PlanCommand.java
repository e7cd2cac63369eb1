package io.foreflow.lab.harness.scatter;

import io.foreflow.common.BadInputException;
import io.foreflow.common.authority.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Scalars;
import io.foreflow.common.settings.SettingsWriter;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.lab.contract.Message;
import io.foreflow.lab.harness.cluster.Blueprint;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.cluster.Wiring;
import io.foreflow.lab.harness.night.ReplayHosts;
import io.foreflow.lab.harness.scatter.MachineConfig.Member;
import io.foreflow.lab.report.ReportFiles;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Scenario;
import io.foreflow.lab.scenario.SettingChanges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow scatter plan}. */
@Command(
        name = "plan",
        description = {
            "Write a folder for each machine, with its nodes' configuration files and certificates.",
            "Nodes are dealt out to each list in turn, and a machine may be in several lists."
        })
final class PlanCommand implements Callable<Integer> {
    private static final int FIRST_PORT_MAX = 60_000;

    @Parameters(paramLabel = "FILE", description = "The scenario.")
    private Path file;

    @Option(names = "--policy", defaultValue = "foreflow", description = "Default: ${DEFAULT-VALUE}.")
    private String policyName;

    @Option(names = "--driver", paramLabel = "MACHINE", required = true, description = "Hands out the tasks.")
    private String driver;

    @Option(
            names = "--controllers",
            paramLabel = "MACHINE",
            required = true,
            split = ",",
            description = "For the three.")
    private List<String> controllers;

    @Option(
            names = "--switches",
            paramLabel = "MACHINE",
            required = true,
            split = ",",
            description = "For leaves, then spines.")
    private List<String> switches;

    @Option(
            names = "--hosts",
            paramLabel = "MACHINE",
            required = true,
            split = ",",
            description = "For the scenario's hosts.")
    private List<String> hosts;

    @Option(names = "--first-port", paramLabel = "N", defaultValue = "9000", description = "Default: ${DEFAULT-VALUE}.")
    private int firstPort;

    @Option(names = "--out", paramLabel = "DIR", required = true, description = "A new directory for the folders.")
    private Path out;

    @Mixin
    private SettingChanges changes;

    @Override
    public Integer call() throws IOException {
        Scenario scenario = Scenario.read(file);
        Policy policy = policy();
        List<String> all = Stream.of(List.of(driver), controllers, switches, hosts)
                .flatMap(List::stream)
                .distinct()
                .toList();
        requireSound(scenario, all);
        Machines machines = new Machines(
                driver, controllers, switches, hosts, scenario.cluster().racks(), firstPort);
        HostLayout layout = new HostLayout(machines, scenario, "spark", 0, changes);
        Blueprint.Files files = new Blueprint.Files(
                Path.of("topology.yaml"),
                Path.of(MachineConfig.FABRIC),
                Path.of(MachineConfig.HISTORY),
                machines.directory(""),
                Optional.empty());
        Blueprint blueprint = new Blueprint(layout, policy, files, Wiring.DIRECT);
        MachineConfig.Driving driving = new MachineConfig.Driving(
                policy,
                new Address(driver, machines.port()),
                machines.tls(Message.DRIVER).orElseThrow(),
                blueprint.nodes().stream().map(Member::of).toList());

        Authority authority = Authority.in(out.resolve("authority"));
        for (String machine : all) {
            Folder folder = new Folder(Files.createDirectories(out.resolve("machines/" + machine)), authority);
            SettingsWriter.write(folder.path.resolve(files.topology()), blueprint.topology());
            SettingsWriter.write(folder.path.resolve(MachineConfig.SCENARIO), scenario);
            write(machine, folder, layout, blueprint, driving);
        }
        System.out.println("Copy each of the " + all.size() + " folders in " + out.resolve("machines")
                + " to its machine, and run 'foreflow scatter start FOLDER' there.");
        return 0;
    }

    private void write(
            String machine, Folder folder, HostLayout layout, Blueprint blueprint, MachineConfig.Driving driving)
            throws IOException {
        List<Member> members = new ArrayList<>();
        List<Integer> ownHosts = new ArrayList<>();
        for (Node node : blueprint.nodes()) {
            NodeId id = NodeId.parse(node.name().replace("hardware", "agent")).orElseThrow();
            if (layout.places().machineOf(id).equals(machine)) {
                members.add(Member.of(node));
                folder.add(node.name(), node.settings(), id);
                if (node.kind() == Node.Kind.HARDWARE) {
                    ownHosts.add(id.index());
                }
            }
        }
        for (int host : ownHosts) {
            folder.add(
                    ReplayHosts.nameOf(host),
                    ReplayHosts.config(
                            layout,
                            host,
                            Path.of(MachineConfig.SCENARIO),
                            driving.listen(),
                            Path.of(MachineConfig.HISTORY)),
                    new NodeId(NodeId.Role.AGENT, host));
        }
        boolean drives = machine.equals(driver);
        if (drives) {
            folder.addCertificate(Message.DRIVER);
        }
        SettingsWriter.write(
                folder.path.resolve(MachineConfig.FILE),
                new MachineConfig(
                        members,
                        ownHosts.stream()
                                .map(host -> new MachineConfig.Host(host, layout.serverOptions(host)))
                                .toList(),
                        drives ? Optional.of(driving) : Optional.empty()));
    }

    /** One machine's files. It gets the keys of its own nodes, and no others. */
    private record Folder(Path path, Authority authority) {
        void add(String name, Object settings, NodeId identity) throws IOException {
            SettingsWriter.write(path.resolve(name + ".yaml"), settings);
            addCertificate(identity);
        }

        void addCertificate(NodeId identity) throws IOException {
            TlsFiles issued = authority.issue(identity);
            Path certs = Files.createDirectories(path.resolve("certs"));
            for (Path each : List.of(issued.authority(), issued.certificate(), issued.key())) {
                Files.copy(
                        each,
                        certs.resolve(each.getFileName()),
                        StandardCopyOption.REPLACE_EXISTING,
                        StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private Policy policy() {
        try {
            Policy policy = Blueprint.requireRunnable((Policy) Scalars.parse(Policy.class, policyName));
            if (policy == Policy.HEDERA) {
                throw new BadInputException("--policy: hedera runs only on one machine; use 'foreflow run'");
            }
            return policy;
        } catch (IllegalArgumentException e) {
            throw new BadInputException("--policy: " + e.getMessage(), e);
        }
    }

    private void requireSound(Scenario scenario, List<String> machines) {
        if (!scenario.events().isEmpty()) {
            throw new BadInputException(
                    file + ": a scattered run plays no events; remove them, and break the machines themselves");
        }
        if (Stream.of(controllers, switches, hosts).anyMatch(List::isEmpty)) {
            throw new BadInputException("--controllers, --switches and --hosts each need at least one machine");
        }
        for (String machine : machines) {
            if (!machine.matches("\\w[\\w.-]*")) {
                throw new BadInputException("'" + machine + "' is not a host name or an IPv4 address");
            }
        }
        if (firstPort < 1 || firstPort > FIRST_PORT_MAX) {
            throw new BadInputException("--first-port must be from 1 to " + FIRST_PORT_MAX);
        }
        if (Files.exists(out)) {
            throw new BadInputException("--out: " + out + " exists; name a new directory");
        }
        ReportFiles.prepare(out);
    }
}
