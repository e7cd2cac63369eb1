package io.foreflow.controller.jobs;

import io.foreflow.common.kubernetes.ApiServer;
import io.foreflow.common.settings.Setting;
import io.foreflow.controller.planner.jobs.Nights;
import io.foreflow.controller.planner.jobs.TimeOfDay;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/** Where the leader learns jobs' names and times, and how they recur. */
public record JobSettings(
        @Setting(
                value =
                        "URLs that list applications: a YARN ResourceManager's /ws/v1/cluster/apps, or a Spark master's /json/."
                                + " Name each of a standby pair. A saved /api/runs.txt adds its runs.",
                byDefault = "[]")
        List<String> sources,

        @Setting(value = "How time is cut into nights.", byDefault = "{}")
        Nights nights,

        @Setting("The time of day, such as 06:00, by which all of the night's jobs should be over.")
        Optional<TimeOfDay> deadline,

        @Setting(
                value =
                        "Keys of the YARN tags or Kubernetes labels that tell jobs apart. Their values are added to a job's"
                                + " name, as in `etl [sales/load]`.",
                byDefault = "[dag_id, task_id, airflow-dag-id, airflow-task-id]")
        List<String> tags,

        @Setting("For sources that ask for Kerberos, as a secured ResourceManager does.")
        Optional<KerberosSettings> kerberos,

        @Setting(
                "For sources that list Spark's driver pods on [Kubernetes](kubernetes.md). No other source gets its token.")
        Optional<ApiServer> kubernetes) {

    public JobSettings {
        for (String url : sources) {
            if (!List.of("http", "https", "file")
                    .contains(String.valueOf(URI.create(url).getScheme()))) {
                throw new IllegalArgumentException("sources: '" + url + "' is no http, https or file URL");
            }
        }
    }
}
