package io.foreflow.agent.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.conf.FrameworkConf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HadoopChecksTest {
    @ParameterizedTest
    @CsvSource({
        "shuffle.ssl.enabled, true, ''",
        "reduce.shuffle.read.timeout, 60000, OK",
        "reduce.shuffle.read.timeout, 3000, WARN",
        "reduce.shuffle.read.timeout, 0, ''",
        "shuffle.max.connections, 0, ''",
        "shuffle.max.connections, 50, NOTE"
    })
    void judgesEachSettingByTheHarmThatItDoes(String key, String value, String levels, @TempDir Path conf)
            throws IOException {
        Files.writeString(
                conf.resolve("mapred-site.xml"),
                "<configuration><property name='mapreduce.%s' value='%s'/></configuration>".formatted(key, value));
        Findings findings = new Findings();

        new HadoopChecks(FrameworkConf.read(conf, Optional.empty()), findings).run();

        assertThat(findings.all().stream().map(found -> found.level().name()).collect(Collectors.joining(" ")))
                .isEqualTo(levels);
    }
}
