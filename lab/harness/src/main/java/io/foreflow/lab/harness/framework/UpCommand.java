package io.foreflow.lab.harness.framework;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Processes;
import io.foreflow.common.settings.Scalars;
import io.foreflow.lab.harness.cluster.Blueprint;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.cluster.LabCluster;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Policy;
import io.foreflow.lab.scenario.Scenario;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts a lab cluster that outlives the command, by running itself again in the background. */
@Command(name = "up", description = "Keep a lab cluster running for your own jobs, until 'foreflow down'.")
public final class UpCommand implements Callable<Integer> {
    private static final long POLL_MILLIS = 100;

    @Mixin
    private FrameworkOptions options;

    @Mixin
    private LabDirectory state;

    @Option(
            names = "--policy",
            defaultValue = "foreflow",
            description = "stock, local, local-adaptive or foreflow (the default).")
    private String policyName;

    @Option(names = "--foreground", description = "Stay until it is interrupted, instead of returning.")
    private boolean foreground;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Scenario scenario = Scenario.read(options.fileOr(RealFramework::upScenario));
        Policy policy = Blueprint.requireRunnable(policy());
        return foreground ? keep(scenario, policy) : detach();
    }

    private Policy policy() {
        try {
            return (Policy) Scalars.parse(Policy.class, policyName);
        } catch (IllegalArgumentException e) {
            throw new BadInputException("--policy: " + e.getMessage(), e);
        }
    }

    private int keep(Scenario scenario, Policy policy) throws IOException, InterruptedException {
        // Nobody knows how much a user's jobs will write, so their files go to a real disk.
        try (FileChannel claim = state.claim();
                Sandbox sandbox = Sandbox.open(Long.MAX_VALUE)) {
            HostLayout layout = options.layOut(sandbox, scenario);
            String title = options.framework() + " on " + layout.hosts() + " emulated hosts under " + policy + ", at 1/"
                    + scenario.scale() + " of their rates";
            System.out.println("Starting " + title);
            Installation installation = options.install(sandbox, layout);
            try (LabCluster cluster = LabCluster.start(sandbox, layout, policy)) {
                installation.awaitReady();
                List<LabDirectory.Member> members = cluster.nodes().stream()
                        .map(node -> new LabDirectory.Member(node.name(), node.kind(), node.probe()))
                        .toList();
                String howToSubmit = installation.howToSubmit();
                System.out.println(
                        howToSubmit + "\nWatch it with 'foreflow status', and stop it with 'foreflow down'.");
                cluster.livePage().ifPresent(System.out::println);
                state.describe(new LabDirectory.Description(
                        title, members, sandbox.logs().toString(), howToSubmit));
                // The sandbox cleans up as this process ends.
                new CountDownLatch(1).await();
            }
        }
        return 0;
    }

    private int detach() throws IOException, InterruptedException {
        if (state.keeper().isPresent()) {
            throw state.alreadyUp();
        }
        Path log = state.create().resolve("keeper.log");
        state.clear();
        Process keeper = new ProcessBuilder(keeperCommand())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        Thread abandon = new Thread(() -> {
            keeper.destroy();
            Processes.awaitEnd(keeper);
        });
        Runtime.getRuntime().addShutdownHook(abandon);
        try (InputStream said = Files.newInputStream(log)) {
            boolean settled;
            do {
                settled = keeper.waitFor(POLL_MILLIS, TimeUnit.MILLISECONDS)
                        || state.description().isPresent();
                said.transferTo(System.out);
            } while (!settled);
        }
        Runtime.getRuntime().removeShutdownHook(abandon);
        return keeper.isAlive() ? 0 : keeper.exitValue();
    }

    private List<String> keeperCommand() {
        // An ignored signal stays ignored across exec, so the cluster survives its terminal.
        List<String> command = new ArrayList<>(List.of("sh", "-c", "trap '' HUP INT; exec \"$@\"", "sh"));
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add("-Dforeflow.home=" + Jvm.home());
        command.add("-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), "io.foreflow.cli.Main"));
        command.addAll(List.of("up", "--foreground"));
        List<String> arguments = spec.commandLine().getParseResult().originalArgs();
        command.addAll(arguments.subList(arguments.indexOf("up") + 1, arguments.size()));
        return command;
    }
}
