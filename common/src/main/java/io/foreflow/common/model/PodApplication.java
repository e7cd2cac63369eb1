package io.foreflow.common.model;

import io.foreflow.wire.JobRun;
import java.util.Optional;

/** An application on Kubernetes. A pod can claim any id but cannot choose its namespace, so agents name it by both. */
public record PodApplication(String id, String namespace) {
    /** Empty for an application that has only an id. */
    public static Optional<PodApplication> parse(String application) {
        int at = application.lastIndexOf('@');
        return at < 0
                ? Optional.empty()
                : Optional.of(new PodApplication(application.substring(0, at), application.substring(at + 1)));
    }

    /** A run's user is its namespace, whether or not the id under which it is kept has that too. */
    public static PodApplication of(JobRun run) {
        return new PodApplication(idIn(run.getId()), run.getUser());
    }

    /** What its own framework calls any application. */
    public static String idIn(String application) {
        return parse(application).map(PodApplication::id).orElse(application);
    }

    public String name() {
        return Names.printable(id + "@" + namespace);
    }
}
