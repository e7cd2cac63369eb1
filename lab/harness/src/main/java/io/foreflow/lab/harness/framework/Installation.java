package io.foreflow.lab.harness.framework;

import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.scenario.Job;
import java.util.List;
import java.util.function.Consumer;

/** An unmodified framework, running on a {@code Layout}'s hosts. It stays up while the clusters under it change. */
public interface Installation {
    /** Returns once its daemons would take a job. */
    void awaitReady();

    /** Runs a little of each job, so that no policy pays for starting and compiling. Needs a cluster. */
    void warmUp(List<Job> jobs);

    /** Runs the jobs from now as time 0, and checks their answers. Reports each job's name as it ends. */
    List<JobOutcome> run(List<Job> jobs, Consumer<String> ended);

    /** The process on each host that stands for its machine when a fault strikes. */
    List<Child> hosts();

    /** Tells a user how to run a job of their own. */
    String howToSubmit();
}
