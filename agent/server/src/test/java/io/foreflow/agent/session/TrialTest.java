package io.foreflow.agent.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Shuffle;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrialTest {
    @ParameterizedTest
    @CsvSource({
        "application_17_0001, job_17_0001, true",
        "job_17_0001, job_17_0001, true",
        "application_17_0001, application_17_0001, true",
        "application_17_0001, job_17_0002, false",
        "app-1, app-12, false"
    })
    void aMapReduceJobIsNamedByItsOwnIdOrByYarns(String named, String job, boolean included) {
        assertThat(Trial.parse(named).includes(Shuffle.of(job, 0))).isEqualTo(included);
    }

    @ParameterizedTest
    @CsvSource({"spark-1, true", "spark-1@jobs, true", "spark-1@others, false", "spark-2, false"})
    void anApplicationInPodsIsNamedWithOrWithoutItsNamespace(String named, boolean included) {
        assertThat(Trial.parse(named).includes(Shuffle.of("spark-1@jobs", 0))).isEqualTo(included);
    }
}
