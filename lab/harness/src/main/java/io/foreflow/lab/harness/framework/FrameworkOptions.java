package io.foreflow.lab.harness.framework;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Size;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.launch.Machine;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Scenario;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code demo} and {@code up} share, as a picocli mixin. */
final class FrameworkOptions {
    /** A worker, an executor, an agent and the disks, measured as resident memory and rounded up. */
    private static final long HOST_MEMORY_BYTES = 1_400_000_000;

    @Parameters(
            arity = "0..1",
            paramLabel = "FILE",
            description =
                    "A scenario. Default: scenarios/demo-FRAMEWORK.yaml, but scenarios/spark-crowded-disks.yaml for Spark's 'up'.")
    private @Nullable Path file;

    @Option(
            names = "--framework",
            defaultValue = "spark",
            description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private RealFramework framework;

    @Option(
            names = "--conf",
            paramLabel = "KEY=VALUE",
            description = "A setting of the framework's own. May be repeated.")
    private Map<String, String> settings = new LinkedHashMap<>();

    RealFramework framework() {
        return framework;
    }

    Path fileOr(Function<RealFramework, Path> shipped) {
        return file == null ? shipped.apply(framework) : file;
    }

    HostLayout layOut(Sandbox sandbox, Scenario scenario) {
        int hosts = scenario.cluster().hosts();
        long availableBytes = Machine.availableMemoryBytes();
        if (hosts * HOST_MEMORY_BYTES > availableBytes) {
            throw new BadInputException(hosts + " hosts of real " + framework + " need about "
                    + new Size(hosts * HOST_MEMORY_BYTES).rounded() + " of memory, and this machine has "
                    + new Size(availableBytes).rounded() + " free; use fewer hosts");
        }
        HostLayout layout = framework.layOut(sandbox, scenario);
        if (Boolean.parseBoolean(settings.get("spark.authenticate.enableSaslEncryption"))) {
            // Spark's SASL loses a short message that meets a full socket. See journal/lab-on-the-hook.md.
            layout.useFullSendBuffers();
        }
        return layout;
    }

    Installation install(Sandbox sandbox, HostLayout layout) {
        return framework.install(sandbox, layout, settings);
    }
}
