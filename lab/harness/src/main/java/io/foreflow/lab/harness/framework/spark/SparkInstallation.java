package io.foreflow.lab.harness.framework.spark;

import io.foreflow.common.BadInputException;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.harness.cluster.HostLayout;
import io.foreflow.lab.harness.framework.Installation;
import io.foreflow.lab.harness.framework.JobOutcome;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import io.foreflow.lab.scenario.Job;
import io.foreflow.lab.scenario.Scenario;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A standalone Spark cluster: a master, and on each host a worker with the external shuffle service. */
public final class SparkInstallation implements Installation {
    /** Each executor on a host has a block manager port, which broadcasts use. */
    private static final int EXECUTORS_PER_HOST = 4;

    private final Sandbox sandbox;
    private final HostLayout layout;
    private final SparkHome home;
    private final Address address;
    private final Child master;
    private final List<Child> workers = new ArrayList<>();
    private @Nullable SparkDriver driver;

    public SparkInstallation(Sandbox sandbox, HostLayout layout, Map<String, String> settings) {
        this.sandbox = sandbox;
        this.layout = layout;
        address = sandbox.address();
        Map<String, Object> all = new HashMap<>(Map.of("spark.master", "spark://" + address));
        all.putAll(settings);
        home = new SparkHome(sandbox, layout, all, Optional.empty());
        master = sandbox.start(
                "spark-master",
                home.outside("org.apache.spark.deploy.master.Master")
                        .arguments("--host", address.host(), "--port", address.port(), "--webui-port", 0));
        // A worker that finds no master waits up to 15 s before it tries again.
        master.awaitListening(address);
        for (int host = 0; host < layout.hosts(); host++) {
            workers.add(sandbox.start("spark-worker" + host, worker(host)));
        }
    }

    public static HostLayout layOut(Sandbox sandbox, Scenario scenario) {
        return new HostLayout(sandbox, scenario, "spark", EXECUTORS_PER_HOST);
    }

    @Override
    public void awaitReady() {
        workers.forEach(worker -> worker.await(
                "register with the master", () -> worker.readLog().contains("Successfully registered with master")));
    }

    @Override
    public void warmUp(List<Job> jobs) {
        driver().warmUp(jobs);
    }

    @Override
    public List<JobOutcome> run(List<Job> jobs, Consumer<String> ended) {
        return driver().run(jobs, false, ended);
    }

    @Override
    public List<Child> hosts() {
        return List.copyOf(workers);
    }

    @Override
    public String howToSubmit() {
        return home.howToSubmit();
    }

    private Jvm worker(int host) {
        String disks = layout.disks(host).stream().map(Path::toString).collect(Collectors.joining(","));
        return home.on(host, "org.apache.spark.deploy.worker.Worker")
                .environment("SPARK_LOCAL_DIRS", disks)
                .arguments("--host", layout.name(host), "--port", 0, "--webui-port", 0)
                .arguments("--cores", layout.scenario().cluster().reduceSlots(), "--memory", EXECUTORS_PER_HOST + "g")
                .arguments("--work-dir", layout.logs(host), "spark://" + address);
    }

    private int cores() {
        return layout.hosts() * layout.scenario().cluster().reduceSlots();
    }

    private SparkDriver driver() {
        if (driver == null) {
            driver = new SparkDriver(
                    sandbox,
                    layout,
                    home.outside(SparkHome.SUBMIT).arguments("--conf", "spark.cores.max=" + cores()),
                    () -> {
                        if (master.readLog().contains("requires more resource than any of Workers")) {
                            throw new BadInputException(
                                    "--conf: an executor asks for more memory or cores than a host has");
                        }
                    });
        }
        return driver;
    }
}
