package io.foreflow.cli.setup;

import io.foreflow.agent.conf.FrameworkSection;
import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Json;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.controller.node.ControllerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code foreflow setup}: all that the scripts {@code install} and {@code uninstall} read or change in a site's files. */
@Command(name = "setup", hidden = true, description = "Read and change settings for install and uninstall.")
public final class SetupCommand {
    private static final Path INSTALLED = Path.of("/etc/foreflow");

    @Command(name = "controller", description = "Print each value in a controller's settings.")
    void describeController(Path file) {
        printValues(SettingsFile.read(file, ControllerConfig.class));
    }

    @Command(name = "agent", description = "Print what install needs of an agent's settings, and then each value.")
    void describeAgent(Path file) {
        SettingsFile<AgentConfig> settings = SettingsFile.read(file, AgentConfig.class);
        AgentConfig config = settings.value();
        System.out.println(
                "hook: " + settings.written("hook").orElse(config.hook().toString()));
        for (String key : List.of("framework_conf", "state")) {
            settings.written(key).ifPresent(path -> System.out.println(key + ": " + INSTALLED.resolve(path)));
        }
        System.out.println("server: " + findShuffleServer(config));
        printValues(settings);
    }

    private static void printValues(SettingsFile<?> settings) {
        settings.scalars()
                .filter(value -> !value.contains("\n"))
                .forEach(value -> System.out.println("value: " + value));
    }

    private static String findShuffleServer(AgentConfig config) {
        FrameworkSection section = config.framework().orElse(FrameworkSection.EMPTY);
        if (section.disks().filter(List::isEmpty).isPresent()) {
            return "none";
        }
        Path directory = config.frameworkConf().orElse(INSTALLED);
        boolean hasSparksFiles = Files.exists(directory.resolve("spark-env.sh"))
                || Files.exists(directory.resolve("spark-defaults.conf"));
        boolean isHadoops =
                section.name().filter(name -> name != Framework.SPARK).isPresent()
                        && Files.exists(directory.resolve("yarn-site.xml"));
        if (!hasSparksFiles || isHadoops) {
            return "nodemanager";
        }
        try {
            return section.read(directory).isSparkOnYarn() ? "spark-on-yarn" : "spark";
        } catch (BadInputException unreadable) {
            return "spark";
        }
    }

    @Command(name = "drop-disks", description = "Print an agent's settings for a host that has only a NameNode.")
    void dropDisks(Path file, Path hadoopDirectory) throws IOException {
        String replaced = "{framework_conf: %s, framework: {name: hadoop, disks: [], logs: []}}"
                .formatted(Json.MAPPER.writeValueAsString(hadoopDirectory.toString()));
        System.out.print(SettingsFile.read(file, AgentConfig.class).textWith(replaced));
    }

    @Command(name = "hook", description = "Add the hook to a server's script.")
    void hook(
            Server server,
            Path directory,
            @Option(names = "--jar", required = true) Path jar,
            @Option(names = "--dir", required = true) Path meeting,
            @Option(names = "--host", required = true) String host,
            @Option(names = "--steer-tasks") boolean steersTasks,
            @Option(names = "--only-renew", description = "Do nothing unless install has added it before.")
                    boolean onlyRenews)
            throws IOException, InterruptedException {
        Hooking hooking = new Hooking(server, directory, jar, meeting, host);
        if (!onlyRenews || !hooking.findHookedScripts().isEmpty()) {
            hooking.apply(steersTasks).ifPresent(System.out::println);
        }
    }

    @Command(name = "unhook", description = "Take what install added out of the scripts in those directories.")
    void unhook(List<Path> directories, @Option(names = "--host", required = true) String host)
            throws InterruptedException {
        try {
            Unhooking.apply(directories, host)
                    .forEach(file -> System.out.println("Took the hook out of " + file + "."));
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot take the hook out", e);
        }
    }
}
