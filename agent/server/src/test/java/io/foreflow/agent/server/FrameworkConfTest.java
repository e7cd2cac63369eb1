package io.foreflow.agent.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrameworkConfTest {
    @TempDir
    Path conf;

    @Test
    void sparksEnvironmentOverridesItsDefaults() throws IOException {
        Files.writeString(conf.resolve("spark-defaults.conf"), "spark.local.dir  /ignored \r\n");
        Files.writeString(
                conf.resolve("spark-env.sh"),
                "# SPARK_LOCAL_DIRS=/old\r\nexport SPARK_LOCAL_DIRS=\"/d 0, /d1\" # two\r\n");
        assertThat(FrameworkConf.read(conf, Optional.empty()).toSettings())
                .isEqualTo(new FrameworkSettings(
                        Framework.SPARK,
                        List.of(Path.of("/d 0"), Path.of("/d1")),
                        List.of(conf.resolveSibling("work"))));
    }

    @Test
    void hadoopsDirectoriesComeFromYarn() throws IOException {
        Files.writeString(conf.resolve("yarn-site.xml"), """
                <configuration>
                  <property><name>yarn.nodemanager.local-dirs</name><value>file:///d0,
                    /d1</value></property>
                  <property><name>yarn.nodemanager.log-dirs</name><value>/logs</value></property>
                </configuration>
                """);
        assertThat(FrameworkConf.read(conf, Optional.empty()).toSettings())
                .isEqualTo(new FrameworkSettings(
                        Framework.HADOOP, List.of(Path.of("/d0"), Path.of("/d1")), List.of(Path.of("/logs"))));
    }

    @Test
    void whatCannotBeKnownIsNeverGuessed() throws IOException {
        assertRefused("has none of");
        Files.writeString(conf.resolve("spark-env.sh"), "");
        assertRefused("does not set SPARK_LOCAL_DIRS or spark.local.dir");
        Files.writeString(conf.resolve("spark-env.sh"), "SPARK_LOCAL_DIRS=$DATA/spark");
        assertRefused("depends on a variable");
        Files.writeString(conf.resolve("yarn-site.xml"), "<configuration>");
        assertRefused("cannot read");
        Files.writeString(conf.resolve("yarn-site.xml"), "<configuration/>");
        assertRefused("both Spark's and Hadoop's");
        assertThat(FrameworkConf.read(conf, Optional.of(Framework.SPARK)).framework())
                .isEqualTo(Framework.SPARK);
    }

    private void assertRefused(String cause) {
        assertThatThrownBy(() -> FrameworkConf.read(conf, Optional.empty()).toSettings())
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining(cause);
    }
}
