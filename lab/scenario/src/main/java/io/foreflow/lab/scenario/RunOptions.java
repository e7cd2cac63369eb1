package io.foreflow.lab.scenario;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Scalars;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code demo}, {@code run} and {@code simulate} share, as a picocli mixin. */
public final class RunOptions {
    @Option(
            names = "--policy",
            split = ",",
            paramLabel = "POLICY",
            defaultValue = "stock,local,foreflow",
            description = "What to compare: stock, local, local-adaptive, local-readahead, hedera, varys or foreflow."
                    + " Default: ${DEFAULT-VALUE}.")
    private List<String> policies;

    @Option(names = "--out", paramLabel = "DIR", description = "Where to write report.json and report.html.")
    private @Nullable Path out;

    @Option(names = "--seed", paramLabel = "N", description = "Replace the workload's seed.")
    private @Nullable Long seed;

    /** In the order given, each once. */
    public List<Policy> policies() {
        try {
            List<Policy> chosen = policies.stream()
                    .map(name -> (Policy) Scalars.parse(Policy.class, name))
                    .distinct()
                    .toList();
            if (chosen.isEmpty()) {
                throw new BadInputException("--policy: name at least one");
            }
            return chosen;
        } catch (IllegalArgumentException e) {
            throw new BadInputException("--policy: " + e.getMessage(), e);
        }
    }

    public Optional<Path> out() {
        return Optional.ofNullable(out);
    }

    public long seedOr(long byDefault) {
        return seed == null ? byDefault : seed;
    }

    /** Reads a scenario and applies {@code --seed} to it. */
    public Scenario read(Path file) {
        Scenario scenario = Scenario.read(file);
        return scenario.withSeed(seedOr(scenario.seed()));
    }
}
