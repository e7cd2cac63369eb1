package io.foreflow.lab.harness.cluster;

import io.foreflow.common.BadInputException;
import io.foreflow.common.Processes;
import io.foreflow.common.model.CodePoints;
import io.foreflow.lab.harness.routers.RouterPlan;
import io.foreflow.lab.harness.routers.Routers;
import io.foreflow.lab.harness.routers.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** {@code --fabric}, as a picocli mixin. */
public final class FabricOption {
    private static final String INSIDE_VARIABLE = "FOREFLOW_OWN_NETWORK";

    /** A user namespace gives the right to make routers, and none over the machine's own network. */
    private static final String UNSHARE = "unshare --user --map-root-user --net --mount";

    private enum Kind {
        EMULATED,
        KERNEL
    }

    @Option(
            names = "--fabric",
            paramLabel = "KIND",
            description = "emulated (the default): switch processes. kernel: ordinary TCP over Linux routers.")
    private Kind kind = Kind.EMULATED;

    /** Whether the command must be left to {@link #runInOwnNetwork}. A JVM cannot enter namespaces by itself. */
    public boolean needsOwnNetwork() {
        return kind == Kind.KERNEL && System.getenv(INSIDE_VARIABLE) == null;
    }

    /** Runs this process's whole command again in new namespaces, which end with it. Returns its exit status. */
    public int runInOwnNetwork() throws IOException {
        try {
            Shell.run(UNSHARE + " sh -c 'ip -V && tc -V && nft list tables'");
        } catch (IOException e) {
            throw new BadInputException(
                    "--fabric kernel needs ip, tc, nft, and either root or unprivileged user namespaces: "
                            + e.getMessage(),
                    e);
        }
        // The names of the routers' namespaces go in a /run that nobody else sees.
        String setUp = "mount -t tmpfs lab /run; ip link set lo up; exec setpriv --pdeathsig TERM \"$@\"";
        List<String> command = new ArrayList<>(List.of(UNSHARE.split(" ")));
        command.addAll(List.of("sh", "-ec", setUp, "lab"));
        command.addAll(List.of(Files.readString(Path.of("/proc/self/cmdline")).split("\0")));
        // Netty would look for a real network card to name its channels by, and warn that there is none.
        command.add(command.indexOf("lab") + 2, "-Dio.netty.machineId=00:00:00:00:00:01");
        ProcessBuilder builder = new ProcessBuilder(command).inheritIO();
        builder.environment().put(INSIDE_VARIABLE, "1");
        builder.environment().put("FOREFLOW_MARK_EXPIRY", "off");
        builder.environment().put("PATH", Shell.PATH);
        return Processes.awaitEnd(builder.start());
    }

    /** Call before anything starts on the layout. */
    public void applyTo(HostLayout layout) throws IOException {
        if (kind == Kind.KERNEL) {
            RouterPlan plan = new RouterPlan(layout.scenario().cluster());
            if (plan.cluster().spines() > CodePoints.COUNT) {
                throw new BadInputException("--fabric kernel: marks can name at most " + CodePoints.COUNT + " spines");
            }
            layout.useRouters(plan);
            new Routers(plan, layout.topology()).buildOnce();
        }
    }
}
