package io.foreflow.cli.setup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.common.BadInputException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HookingTest {
    @TempDir
    Path directory;

    private Path jar;
    private String option;

    @BeforeEach
    void makeJar() throws Exception {
        jar = Files.createFile(directory.resolve("foreflow-hook.jar"));
        option = "-javaagent:" + jar + "=/run/foreflow";
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SHARED_HADOOP_NAMENODE_OPTS=-Xmx9g; export HDFS_NAMENODE_OPTS=$SHARED_HADOOP_NAMENODE_OPTS | -Xmx9g
            HADOOP_NAMENODE_OPTS=; HDFS_NAMENODE_OPTS=-Xmx9g                                           | -Xmx9g
            HADOOP_NAMENODE_OPTS=-Xmx1g; HDFS_NAMENODE_OPTS=-Xmx9g; unset HADOOP_NAMENODE_OPTS         | -Xmx9g
            if false; then HADOOP_NAMENODE_OPTS=-Xmx1g; fi; HDFS_NAMENODE_OPTS=-Xmx9g                  | -Xmx9g
            declare "HADOOP_$(echo NAMENODE)_OPTS=-Xmx9g"; HDFS_NAMENODE_OPTS=-Xmx1g                   | -Xmx9g
            A=1                                                                                        | -Dhadoop.security.logger=INFO,RFAS
            """)
    void aNameNodeKeepsItsOptionsWhicheverVariableHasThem(String script, String options) throws Exception {
        write("hadoop-env.sh", script);

        hook(Server.NAMENODE);

        assertThat(expand("${HADOOP_NAMENODE_OPTS:-$HDFS_NAMENODE_OPTS}", "hadoop-env.sh"))
                .isEqualTo(options + " " + option);
    }

    @Test
    void theHookGoesInTheLastScriptThatTheServerRuns() throws Exception {
        write("hadoop-env.sh", "A=1\n");
        write("hdfs-env.sh", "HDFS_NAMENODE_OPTS=${HDFS_NAMENODE_OPTS:--Xmx9g}\n");

        hook(Server.NAMENODE);

        assertThat(expand("$HDFS_NAMENODE_OPTS", "hadoop-env.sh", "hdfs-env.sh"))
                .isEqualTo("-Xmx9g " + option);
    }

    @Test
    void aScriptThatIsAddedLaterTakesOverTheHookAndKeepsItsDefault() throws Exception {
        Path first = write("hadoop-env.sh", "A=1\n");
        hook(Server.NAMENODE);
        write("hdfs-env.sh", "HDFS_NAMENODE_OPTS=${HDFS_NAMENODE_OPTS:--Xmx9g}\n");

        hook(Server.NAMENODE);

        assertThat(first).hasContent("A=1\n");
        assertThat(expand("$HDFS_NAMENODE_OPTS", "hadoop-env.sh", "hdfs-env.sh"))
                .isEqualTo("-Xmx9g " + option);
    }

    /** Only the server's start script or unit sets these variables. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "rm -f $SPARK_HOME%s",
                "rm -f $SITE_SCRATCH%s",
                "/bin/rm -f ${SITE_SCRATCH:-}%s",
                ": >$SITE_SCRATCH%s",
                "A=$(find $SITE_SCRATCH%s -delete)"
            })
    void checkingAScriptDeletesNothingThroughAnyVariableThatItsCallerSets(String line) throws Exception {
        Path bystander = write("bystander", "kept");
        Path script = write("spark-env.sh", line.formatted(bystander) + "\n");

        hook(Server.SPARK);
        assertThat(script).content().contains(option);
        unhook();

        assertThat(bystander).hasContent("kept");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "set -u\nSPARK_LOG_DIR=$SITE_SCRATCH/logs\n",
                "[ -z \"$SITE_IS_LOADED\" ] || return\n",
                "if [ -z \"$SITE_SCRATCH\" ]; then\n  exit 1\nfi\n",
                "die() {\n  exit 1\n}\n",
                ": <<NOTE\nexit\nNOTE\n",
                "true ||\n  exit 1\ntrue || \\\n  exit 1\n",
                "readonly SITE=1\n"
            })
    void aScriptThatRunsToItsEndUnderTheServersUnitIsHooked(String text) throws Exception {
        write("unit.sh", "SITE_SCRATCH=/scratch");
        write("spark-env.sh", text);

        hook(Server.SPARK);

        assertThat(expand("$SPARK_WORKER_OPTS", "unit.sh", "spark-env.sh")).isEqualTo(option);
    }

    @Test
    void optionsThatDifferAtEachStartAreNoObstacle() throws Exception {
        write("spark-env.sh", "SPARK_WORKER_OPTS=\"-Xloggc:gc-$(date +%s%N).log -Dpid=$$ -Xmx9g\"\n");

        hook(Server.SPARK);

        assertThat(expand("$SPARK_WORKER_OPTS", "spark-env.sh")).endsWith("-Xmx9g " + option);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return\n",
                "exit 1\n",
                ": <<NOTE\nNOTE\nreturn 0",
                "cat <<EOF\n",
                "readonly SPARK_WORKER_OPTS=-Xmx9g\n",
                "declare -rx SPARK_SHUFFLE_OPTS=-Xmx9g\n",
                "true &&\n",
                "SPARK_WORKER_OPTS=\"-Xmx9g\n",
                "export SPARK_DAEMON_MEMORY=9g\\"
            })
    void aScriptThatAnAdditionWouldMissOrChangeIsLeftWhole(String text) throws Exception {
        Path script = write("spark-env.sh", text);

        assertThatThrownBy(() -> hook(Server.SPARK))
                .isInstanceOf(BadInputException.class)
                .hasMessageContaining("spark-env.sh is unchanged, since");

        assertThat(script).content(ISO_8859_1).isEqualTo(text);
        assertThat(directory.toFile().list()).containsOnly("spark-env.sh", "foreflow-hook.jar");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "A=1", "A=1\n", "A=1\n\n\n", "A=1\r\n", "A=1\r", "# f\u00fcr alle\n"})
    void removalGivesBackEveryByte(String text) throws Exception {
        Path script = write("spark-env.sh", text);
        hook(Server.SPARK);
        String once = Files.readString(script, ISO_8859_1);

        hook(Server.SPARK);
        assertThat(script).content(ISO_8859_1).isEqualTo(once).contains(option);

        unhook();
        assertThat(script).content(ISO_8859_1).isEqualTo(text);
    }

    @Test
    void linesThatTheSiteAddsLaterStayEvenInsideTheBlock() throws Exception {
        Path script = write("spark-env.sh", "A=1");
        hook(Server.SPARK);
        write(
                "spark-env.sh",
                (Files.readString(script).replace("# END", "B=2\n# END") + "C=3\n").replace("\n", "\r\n"));

        unhook();

        assertThat(script).content().isEqualTo("A=1\r\nB=2\r\nC=3\r\n");
    }

    @Test
    void linesThatAConditionOfTheSitesCannotDoWithoutStay() throws Exception {
        Path script = write("spark-env.sh", "");
        hook(Server.SPARK);
        String enclosed = "if true; then" + Files.readString(script) + "fi\n";
        write("spark-env.sh", enclosed);

        unhook();

        assertThat(script).content().isEqualTo(enclosed);
    }

    @Test
    void theLinesOfRelease040AreReplacedAndItsSteeringIsKept() throws Exception {
        Path script = write("yarn-env.sh", """
                A=1

                if [ -r %1$s ]; then export YARN_NODEMANAGER_OPTS="${YARN_NODEMANAGER_OPTS:-} -javaagent:%1$s=/run/old"; fi

                export YARN_NODEMANAGER_OPTS="${YARN_NODEMANAGER_OPTS:-} -Dforeflow.hook.tasks=true"
                """.formatted(jar));

        hook(Server.NODEMANAGER);
        assertThat(expand("$YARN_NODEMANAGER_OPTS", "yarn-env.sh")).isEqualTo(option + " -Dforeflow.hook.tasks=true");

        unhook();
        assertThat(script).content().isEqualTo("A=1\n");
    }

    @Test
    void aHookThatTheSiteLoadsItselfIsNotLoadedTwice() throws Exception {
        write("spark-env.sh", "J=" + jar + "; SPARK_WORKER_OPTS=-javaagent:$J=/run/foreflow\n");

        hook(Server.SPARK);

        assertThat(expand("$SPARK_WORKER_OPTS / $SPARK_SHUFFLE_OPTS", "spark-env.sh"))
                .isEqualTo(option + " / " + option);
    }

    @Test
    void aLinkStaysALinkAndItsScriptKeepsItsRights() throws Exception {
        Path real = write("real.sh", "A=1\n");
        Files.setPosixFilePermissions(real, PosixFilePermissions.fromString("rwxr-x---"));
        Path link = Files.createSymbolicLink(directory.resolve("spark-env.sh"), real);

        hook(Server.SPARK);
        assertThat(real).content().contains(option);
        unhook();

        assertThat(link).isSymbolicLink().hasContent("A=1\n");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(real)))
                .isEqualTo("rwxr-x---");
    }

    private Path write(String name, String text) throws Exception {
        return Files.writeString(directory.resolve(name), text, ISO_8859_1);
    }

    private void hook(Server server) throws Exception {
        new Hooking(server, directory, jar, Path.of("/run/foreflow"), "a").apply(false);
    }

    private void unhook() throws Exception {
        Unhooking.apply(List.of(directory), "a");
    }

    private String expand(String words, String... scripts) throws Exception {
        Process bash = new ProcessBuilder("bash", "-c", ". ./" + String.join("; . ./", scripts) + "; echo " + words)
                .directory(directory.toFile())
                .start();
        return new String(bash.getInputStream().readAllBytes(), ISO_8859_1).strip();
    }
}
