package io.foreflow.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the archive's {@code install} on one host, where something goes wrong. */
class InstallFaultsIT {
    @TempDir
    Path work;

    @ParameterizedTest
    @CsvSource({"true", "put_in"})
    void whereverInstallIsKilledTheWorkerStartsAndASecondRunFinishes(String before) throws Exception {
        String said = onHost("""
                state() { find /opt /etc/foreflow /etc/systemd /run -type f | sort | xargs md5sum; }
                put_in; state >whole
                n=0; until [ -e finished ]; do
                  fresh_host; %s
                  echo $n >steps; ! put_in || touch finished; rm steps
                  starts SPARK_WORKER_OPTS
                  put_in; state | diff whole -
                  n=$((n + 1)); echo "mended $n"
                done
                """.formatted(before));

        assertThat(said).contains("mended 15");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "truncate -s 16384 foreflow-test/agent/foreflow-hook.jar|is incomplete or damaged",
                "touch private-java|the user spark cannot run",
                "touch dies|foreflow-controller does not stay up"
            })
    void aFailedInstallNamesTheCauseAndLeavesTheWorkerAlone(String fault, String cause) throws Exception {
        assertThat(onHost(fault + "; put_in || echo status $?; starts SPARK_WORKER_OPTS"))
                .contains(cause)
                .doesNotContain("Started")
                .endsWith("status 2\nplain\n");
    }

    @Test
    void aSecondRunMendsADamagedInstallationAndHooksAServiceThatRunsApart() throws Exception {
        assertThat(onHost("""
                        put_in; truncate -s 16384 /opt/foreflow/agent/foreflow-hook.jar; put_in
                        starts SPARK_WORKER_OPTS; starts SPARK_SHUFFLE_OPTS
                        """)).endsWith("hooked\nhooked\n");
    }

    @Test
    void installWorksWithItsOwnFolderFirstOnThePath() throws Exception {
        assertThat(onHost("PATH=$PWD/foreflow-test:$PATH; put_in; starts SPARK_WORKER_OPTS"))
                .endsWith("hooked\n");
    }

    @Test
    void aUnitKeepsTheOperatorsLinesAndRestartsAfterAnyExit() throws Exception {
        assertThat(onHost("""
                        unit=/etc/systemd/system/foreflow-agent.service
                        put_in
                        for line in SupplementaryGroups=hdfs Environment=FOREFLOW_JAVA_OPTS=-Xmx2g RestartPreventExitStatus=2 ExecStartPre=/bin/true; do
                          sed -i "/^ExecStart=/a $line" $unit
                        done
                        put_in; put_in; cat $unit; grep -c StartLimitIntervalSec=0 /etc/systemd/system/*
                        """))
                .containsOnlyOnce("\nSupplementaryGroups=hdfs\n")
                .containsOnlyOnce("\nEnvironment=FOREFLOW_JAVA_OPTS=-Xmx2g\n")
                .containsOnlyOnce("\nExecStartPre=/bin/true\n")
                .containsOnlyOnce("expire-marks")
                .containsOnlyOnce("JAVA_HOME")
                .contains("agent.service:1", "controller.service:1")
                .doesNotContain("RestartPrevent");
    }

    @ParameterizedTest
    @CsvSource({"agent", "/etc/foreflow"})
    void aNameNodesOwnHostGetsAnAgentWithNoDisksAndStaysSo(String folder) throws Exception {
        assertThat(onHost("""
                        mkdir /opt/hadoop; touch /opt/hadoop/hdfs-site.xml; echo token >agent/token.pem
                        state() { find /opt/conf /opt/hadoop /etc/foreflow /etc/systemd -type f | sort | xargs md5sum; }
                        foreflow-test/install --namenode /opt/hadoop agent; state >first
                        foreflow-test/install %s; state | diff first -
                        cat /etc/foreflow/* /etc/systemd/system/* /opt/conf/*; ls /opt/hadoop
                        . /opt/hadoop/hadoop-env.sh; echo $HDFS_NAMENODE_OPTS
                        """.formatted(folder)))
                .contains("framework_conf: \"/opt/hadoop\"\n", "disks: []", "\ntoken\n", "User=foreflow-agent")
                .doesNotContain("/opt/conf\n", "SPARK_WORKER_OPTS", "yarn-env.sh")
                .endsWith(
                        "\n-Dhadoop.security.logger=INFO,RFAS -javaagent:/opt/foreflow/agent/foreflow-hook.jar=/run/foreflow\n");
    }

    @Test
    void aWorkerBesideANameNodeKeepsItsDisksAndTheNameNodeItsOldVariable() throws Exception {
        assertThat(onHost("""
                        mkdir /opt/hadoop; touch /opt/hadoop/hdfs-site.xml; echo 'export HADOOP_NAMENODE_OPTS=-Xmx9g' >/opt/hadoop/hadoop-env.sh
                        put_in; foreflow-test/install --namenode /opt/hadoop agent; cmp agent/agent.yaml /etc/foreflow/agent.yaml
                        starts SPARK_WORKER_OPTS; . /opt/hadoop/hadoop-env.sh; echo $HADOOP_NAMENODE_OPTS
                        """))
                .endsWith("hooked\n-Xmx9g -javaagent:/opt/foreflow/agent/foreflow-hook.jar=/run/foreflow\n");
    }

    @ParameterizedTest
    @CsvSource({"/opt/conf agent, has no hdfs-site.xml", "/opt/conf controller, name the folder 'agent' too"})
    void aWrongOptionForANameNodeChangesNothing(String arguments, String cause) throws Exception {
        assertThat(onHost("foreflow-test/install --namenode " + arguments
                        + " || echo status $?; test ! -e /opt/foreflow"))
                .contains(cause)
                .endsWith("status 2\n");
    }

    @Test
    void installCopiesNoFileThatIsNotTheReleases() throws Exception {
        assertThat(onHost("cp -r controller foreflow-test; put_in; find /opt -type f"))
                .contains("foreflow-hook.jar")
                .doesNotContain("authority.key");
    }

    @Test
    void tasksAreSteeredOnlyOnceAskedForAndAnUpgradeKeepsThat() throws Exception {
        assertThat(onHost("""
                        steering() { starts SPARK_WORKER_OPTS; grep -c 'foreflow.hook.tasks = true' jvm.txt || true; }
                        put_in; steering >said
                        foreflow-test/install --steer-tasks --no-hook agent 2>>said || true
                        for run in 1 2; do foreflow-test/install --user spark --steer-tasks agent; done
                        put_in; steering >>said; grep -c hook.tasks /opt/conf/spark-env.sh >>said; cat said
                        """)).endsWith("""
                        hooked
                        0
                        install: --steer-tasks works through the hook, so it cannot go with --no-hook
                        hooked
                        1
                        1
                        """);
    }

    @Test
    void theWorkersOptionFollowsAChangeOfTheHooksDirectory() throws Exception {
        assertThat(onHost("put_in; echo 'hook: /run/other' >>agent/agent.yaml; put_in; cat /opt/conf/spark-env.sh"))
                .contains(".jar=/run/other")
                .doesNotContain("/run/foreflow");
    }

    @Test
    void installReadsTheSettingsAsTheAgentDoesHoweverTheyWereSaved() throws Exception {
        String yaml =
                "hook: /run/other # für alle\nframework_conf: /opt/conf\ncontrollers: [7600]\nstate: /opt/state\njoin: {token: own.pem}\n";
        String ofWindows = "\uFEFF" + yaml.replace("\n", "\r\n");
        Files.write(work.resolve("1.form"), ofWindows.getBytes(StandardCharsets.UTF_8));
        Files.write(work.resolve("2.form"), ofWindows.getBytes(StandardCharsets.UTF_16LE));
        Files.writeString(work.resolve("3.form"), yaml.indent(2));
        Files.writeString(
                work.resolve("4.form"), "{" + yaml.strip().replace("\n", "\n, ").replace("hook:", "\"hook\" :") + "}");

        assertThat(onHost("""
                        touch agent/own.pem
                        for form in *.form; do
                          fresh_host; mkdir /opt/disk; cp $form agent/agent.yaml; foreflow-test/install --user foreflow agent
                          grep -q jar=/run/other /opt/conf/spark-env.sh; test -e /etc/foreflow/own.pem; echo $form is read
                        done
                        """)).endsWith("4.form is read\n");
    }

    @Test
    void underAStrictUmaskOnlyTheSecretsAreClosedToOthers() throws Exception {
        assertThat(onHost("""
                        chmod -R go= foreflow-test agent controller; (umask 077; put_in)
                        echo closed: $(find /opt /etc/foreflow /etc/systemd ! -perm -o=r ! -name authority.pem)
                        """)).endsWith("closed: /etc/foreflow/authority.key\n");
    }

    @Test
    void onAFullDiskTheWorkersScriptStaysWholeAndASecondRunFinishes() throws Exception {
        assertThat(onHost("""
                        cp /opt/conf/spark-env.sh whole; mount -t tmpfs -o size=1m none /opt/conf; cp whole /opt/conf/spark-env.sh
                        cat /dev/zero >/opt/conf/filler || true
                        put_in || echo it failed; cmp whole /opt/conf/spark-env.sh
                        rm /opt/conf/filler; put_in; starts SPARK_WORKER_OPTS
                        """)).contains("it failed").endsWith("hooked\n");
    }

    @Test
    void installCopiesWhatTheSettingsNameAndKeepsKeysPrivate() throws Exception {
        assertThat(onHost("""
                        sed -i '1c join: {site: {authority: ca.pem, certificate: ca.pem, key: "tls/host.key"}} # not stray' agent/agent.yaml
                        sed -i '1c topology: topology.yaml\\r' controller/controller.yaml; touch controller/topology.yaml
                        mkdir agent/tls; echo BEGIN CERTIFICATE | tee agent/ca.pem agent/stray >agent/tls/host.key
                        echo BEGIN PRIVATE KEY >>agent/tls/host.key
                        foreflow-test/install --user foreflow controller agent; find /etc/foreflow -type f -printf '%P %m\\n'
                        """))
                .contains("ca.pem 644", "tls/host.key 600", "topology.yaml 644", "authority.key 600")
                .doesNotContain("stray");
    }

    @Test
    void aNodeMayRestartOnceAsARenumberedAgentDoes() throws Exception {
        assertThat(onHost("""
                        touch away; stand_in systemctl '[ $1 != is-active ] || ! rm away 2>/dev/null'
                        put_in; starts SPARK_WORKER_OPTS
                        """)).endsWith("hooked\n");
    }

    /** Only the agent can tell a new cluster from a change of the authority that it has missed. */
    @Test
    void anOperatorsModeOutlastsANewTokenAndOtherControllers() throws Exception {
        assertThat(onHost("""
                        pem() { printf -- '-----BEGIN CERTIFICATE-----\\n%s\\n-----END CERTIFICATE-----\\n' "$@"; }
                        sed -i '/^state/c state: /opt/state' agent/agent.yaml; pem OLD >agent/token.pem
                        foreflow-test/install --user foreflow agent
                        mkdir /opt/state; echo active >/opt/state/mode; echo app-1 >/opt/state/trial; pem OLD >/opt/state/authority.pem
                        pem NEW >agent/token.pem; sed -i '/^controllers/c controllers: [other:7600]' agent/agent.yaml
                        foreflow-test/install --user foreflow agent; echo "left: $(cat /opt/state/mode /opt/state/trial | xargs)"
                        """)).endsWith("left: active app-1\n");
    }

    @ParameterizedTest
    @CsvSource({"/etc/foreflow", "copy"})
    void linksToTheSitesOwnFilesStayLinks(String folder) throws Exception {
        assertThat(onHost("""
                        sed -i '1c topology: topology.yaml\\nhost: 0' agent/agent.yaml; touch agent/topology.yaml; put_in
                        for file in agent.yaml authority.key topology.yaml; do mv /etc/foreflow/$file /opt; ln -s /opt/$file /etc/foreflow; done
                        cp -a /etc/foreflow copy
                        foreflow-test/install --no-hook %s; find /etc/foreflow -type l -printf '%%P\\n' | sort | xargs
                        """.formatted(folder))).endsWith("\nagent.yaml authority.key topology.yaml\n");
    }

    @Test
    void aControllerWithATopologyFileNeedsNoKeyOfTheAuthority() throws Exception {
        assertThat(onHost("""
                        sed -i '1c topology: topology.yaml' controller/controller.yaml; rm controller/authority.key
                        put_in; ls /etc/systemd/system
                        """)).contains("foreflow-controller.service");
    }

    @ParameterizedTest
    @CsvSource({"controller/authority.pem", "controller/controller0.key", "agent/token.pem", "agent/topology.yaml"})
    void aFileThatWasCutToNothingReplacesNoneAndRestartsNoNode(String file) throws Exception {
        assertThat(onHost("""
                        sed -i '1c topology: topology.yaml\\ntls: {authority: ca.pem, certificate: controller0.pem, key: controller0.key}' controller/controller.yaml
                        sed -i '1c topology: topology.yaml\\nhost: 0' agent/agent.yaml
                        echo BEGIN CERTIFICATE | tee controller/controller0.key agent/token.pem >agent/topology.yaml
                        put_in; rm /run/foreflow-*; : >%s
                        put_in || echo status $?; find /etc/foreflow /run -type f -empty
                        """.formatted(file))).endsWith(file + " is empty; copy it again\nstatus 2\n");
    }

    @ParameterizedTest
    @CsvSource({"'', rm", "./, rm", "/etc/foreflow/, rm", "'', truncate -s 0"})
    void theAuthorityThatTheSettingsNameMustBeInTheFolder(String place, String fault) throws Exception {
        assertThat(onHost("""
                        sed -i '1c join: {authority: %1$sauthority.pem, key: %1$sauthority.key}' controller/controller.yaml
                        put_in; fresh_host; %2$s controller/authority.key
                        put_in || echo status $?; test ! -e /opt/foreflow
                        """.formatted(place, fault)))
                .endsWith("controller lacks authority.key; copy it again\nstatus 2\n");
    }

    @Test
    void theManualsUpgradeRenewsTheUnitsAndKeepsTheirUser() throws Exception {
        String command = "/opt/foreflow/install --no-hook /etc/foreflow";
        assertThat(Path.of("../docs/upgrading.md")).content().contains(command);
        assertThat(onHost("put_in; " + command + "; cat /etc/systemd/system/foreflow-agent.service"))
                .contains("\nUser=spark\n", "JAVA_HOME");
    }

    @Test
    void aUnitKeepsWhatWasAddedToItsListsAndMakesTheHooksDirectory() throws Exception {
        assertThat(onHost("""
                        echo 'hook: /run/hooks' >>agent/agent.yaml; put_in
                        sed -i '/^ExecStart=/a ReadWritePaths=/data' /etc/systemd/system/foreflow-controller.service
                        put_in; put_in; cat /etc/systemd/system/*
                        """))
                .containsOnlyOnce("\nReadWritePaths=/data\n")
                .containsOnlyOnce("\nReadWritePaths=/tmp")
                .containsOnlyOnce("\nRuntimeDirectory=hooks\n");
    }

    @Test
    void anOlderReleasesFolderDoesNotUndoAnUpgrade() throws Exception {
        assertThat(onHost("""
                        version() { (cd foreflow-test; sed -i /^echo/d foreflow; echo "echo foreflow $1" >>foreflow; sha256sum foreflow agent/* systemd/* >SHA256SUMS); }
                        version 1.9.0; put_in; version 1.10.0; put_in; version 1.9.0
                        put_in || /opt/foreflow/foreflow
                        """)).contains("newer than this").endsWith("\nforeflow 1.10.0\n");
    }

    @Test
    void hostsThatShareTheFrameworksDirectoryLeaveEachOthersDraftsAlone() throws Exception {
        assertThat(onHost("""
                        touch first; stand_in uname 'echo ${HOST:-one}'
                        stand_in bash "case \\$* in *.one.new) ! rm $PWD/first 2>/dev/null || (cd $PWD; HOST=two foreflow-test/install --user spark agent >&2) ;; esac; exec /bin/bash \\"\\$@\\""
                        put_in; test ! -e first; starts SPARK_WORKER_OPTS; starts SPARK_SHUFFLE_OPTS
                        """)).endsWith("hooked\nhooked\n");
    }

    @Test
    void aHostWithNoDisksKeepsItsAgentsUser() throws Exception {
        assertThat(onHost("""
                        sed -i 's|/opt/conf|"/opt/conf"|' agent/agent.yaml; printf 'Framework: {disks: [\\n  ]}' >>agent/agent.yaml
                        put_in; foreflow-test/install agent; cat /opt/conf/*; grep User= /etc/systemd/system/foreflow-agent.service
                        """)).doesNotContain("javaagent").endsWith("\nUser=spark\n");
    }

    @Test
    void aNameNodesHostTakesSettingsHoweverTheyWereSaved() throws Exception {
        Files.write(
                work.resolve("saved.yaml"),
                "{join: {token: token.pem}, controllers: [7600], state: /opt/für,\r\n Framework_Conf: /opt/conf, framework: {disks: [/a]}}"
                        .getBytes(StandardCharsets.UTF_16));

        assertThat(onHost("""
                        mkdir /opt/hadoop; touch /opt/hadoop/hdfs-site.xml; cp saved.yaml agent/agent.yaml
                        foreflow-test/install --namenode /opt/hadoop agent; real/foreflow setup agent /etc/foreflow/agent.yaml
                        """)).contains("framework_conf: /opt/hadoop\n", "state: /opt/für\n", "server: none\n");
    }

    @Test
    void anUpgradeGivesANameNodeBackTheOptionsThatRelease040TookAway() throws Exception {
        assertThat(onHost("""
                        mkdir /opt/hadoop; touch /opt/hadoop/hdfs-site.xml; jar=/opt/foreflow/agent/foreflow-hook.jar
                        foreflow-test/install --no-hook --namenode /opt/hadoop agent
                        printf '%s\\n' 'SHARED_HADOOP_NAMENODE_OPTS=-Xmx9g; export HDFS_NAMENODE_OPTS=$SHARED_HADOOP_NAMENODE_OPTS' '' \\
                          "if [ -r $jar ]; then export HADOOP_NAMENODE_OPTS=\\"\\${HADOOP_NAMENODE_OPTS:--Dhadoop.security.logger=INFO,RFAS} -javaagent:$jar=/run/foreflow\\"; fi" \\
                          >/opt/hadoop/hadoop-env.sh
                        foreflow-test/install /etc/foreflow; . /opt/hadoop/hadoop-env.sh; echo ${HADOOP_NAMENODE_OPTS:-$HDFS_NAMENODE_OPTS}
                        """)).endsWith("\n-Xmx9g -javaagent:/opt/foreflow/agent/foreflow-hook.jar=/run/foreflow\n");
    }

    @Test
    void aSharedDirectoryThatThisHostCannotWriteMustHaveTheHookAlready() throws Exception {
        assertThat(onHost("""
                        put_in; cp -r /opt/conf hooked; fresh_host
                        mount -n --bind -o ro /opt/conf /opt/conf; put_in || echo status $?
                        mount -n --bind -o ro hooked /opt/conf; put_in; starts SPARK_WORKER_OPTS
                        """))
                .containsSubsequence("cannot add the hook in /opt/conf", "status 2")
                .endsWith("hooked\n");
    }

    @Test
    void aScriptThatNeedsJavaHomeIsHookedByAnOperatorWhoHasNone() throws Exception {
        assertThat(onHost("""
                        echo '[ -n "$JAVA_HOME" ] || exit 1' >>/opt/conf/spark-env.sh
                        (unset JAVA_HOME; put_in); starts SPARK_WORKER_OPTS
                        """)).endsWith("hooked\n");
    }

    private String onHost(String script) throws Exception {
        return new OneHost(work).run(script);
    }
}
