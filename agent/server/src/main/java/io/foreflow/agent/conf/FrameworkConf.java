package io.foreflow.agent.conf;

import io.foreflow.agent.frameworks.Framework;
import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a framework's own configuration directory says. Nothing in it is run, and what cannot be known is refused. */
public final class FrameworkConf {
    private static final String SCRIPT = "spark-env.sh";
    private static final String DEFAULTS = "spark-defaults.conf";
    private static final String SERVICE_ENABLED = "spark.shuffle.service.enabled";
    private static final String INSTEAD = "; list the directories under 'framework' instead";
    private static final String DATA_DIRECTORIES = "dfs.datanode.data.dir";

    /** It may begin with its storage type and a scheme, as in {@code [DISK]file:///data}. */
    private static final Pattern HDFS_DIRECTORY = Pattern.compile("^(?:\\[(\\w+)]\\s*)?(?:file:)?(/.*)");

    private static final Logger LOG = LoggerFactory.getLogger(FrameworkConf.class);

    private final Path directory;
    private final Framework framework;
    private final ShellVariables environment;
    private final Properties defaults = new Properties();
    private final Path hadoopDirectory;

    /** Standalone Spark has no use for YARN's files, but may share its disks with HDFS. */
    private final Path hdfsDirectory;

    private final SiteFiles site;

    private FrameworkConf(Path directory, Framework framework) {
        this.directory = directory;
        this.framework = framework;
        this.environment = new ShellVariables(directory.resolve(SCRIPT), textOf(directory.resolve(SCRIPT)));
        try {
            defaults.load(new StringReader(textOf(directory.resolve(DEFAULTS))));
        } catch (IOException | IllegalArgumentException e) {
            throw new BadInputException(directory.resolve(DEFAULTS) + ": " + e.getMessage(), e);
        }
        Optional<Path> named = Stream.of("HADOOP_CONF_DIR", "YARN_CONF_DIR")
                .flatMap(name -> environment.get(name).stream())
                .filter(value -> value.doubt().isEmpty())
                .map(value -> directory.resolve(value.text()))
                .findFirst();
        this.hadoopDirectory = SiteFiles.areIn(directory) || !isSparkOnYarn() ? directory : named.orElse(directory);
        this.hdfsDirectory = Files.isRegularFile(hadoopDirectory.resolve("hdfs-site.xml"))
                ? hadoopDirectory
                : named.orElse(hadoopDirectory);
        this.site = new SiteFiles(hadoopDirectory);
    }

    /** Spark's directory often has copies of Hadoop's files, and then only {@code named} can say which is meant. */
    public static FrameworkConf read(Path directory, Optional<Framework> named) {
        boolean hadoop = SiteFiles.areIn(directory);
        boolean spark =
                Files.isRegularFile(directory.resolve(SCRIPT)) || Files.isRegularFile(directory.resolve(DEFAULTS));
        if (!hadoop && !spark && !(named.isPresent() && Files.isRegularFile(directory.resolve("hdfs-site.xml")))) {
            throw new BadInputException("framework_conf: " + directory
                    + " has none of spark-defaults.conf, spark-env.sh, yarn-site.xml and mapred-site.xml");
        }
        FrameworkConf conf = new FrameworkConf(directory, named.orElse(spark ? Framework.SPARK : Framework.YARN));
        if (named.isEmpty() && conf.isSparkOnYarn()) {
            return new FrameworkConf(directory, Framework.YARN);
        } else if (named.isEmpty() && hadoop && spark) {
            throw new BadInputException("framework_conf: " + directory
                    + " has both Spark's and Hadoop's files; give the name and disks under 'framework'");
        }
        return conf;
    }

    public Framework framework() {
        return framework;
    }

    public boolean isSparkOnYarn() {
        return spark("spark.master").filter("yarn"::equals).isPresent();
    }

    /** Whether the shuffle service, if there is one, runs in a NodeManager. */
    public boolean isOnYarn() {
        return framework != Framework.SPARK || isSparkOnYarn();
    }

    /** Without Spark's defaults it is taken to have one. */
    public boolean hasShuffleService() {
        return framework == Framework.HADOOP
                || !hasSparkDefaults()
                || Boolean.parseBoolean(spark(SERVICE_ENABLED).orElse(""))
                || (!isOnYarn()
                        && (Boolean.parseBoolean(lastValue(SERVICE_ENABLED, serviceOptions()))
                                || SeparateService.runsFrom(directory)));
    }

    /** The variable whose options go to the process that holds the shuffle service, and to no other. */
    public String serviceVariable() {
        return isOnYarn()
                ? "YARN_NODEMANAGER_OPTS"
                : SeparateService.runsFrom(directory) ? "SPARK_SHUFFLE_OPTS" : "SPARK_WORKER_OPTS";
    }

    /** The JVM options of the process that holds the shuffle service, with the variables that are in doubt unexpanded. */
    public String serviceOptions() {
        if (!isOnYarn()) {
            return environment.textOf("SPARK_DAEMON_JAVA_OPTS") + " " + environment.textOf(serviceVariable());
        }
        ShellVariables scripts = scriptsIn(hadoopDirectory, "hadoop-env.sh", "yarn-env.sh");
        String own = scripts.textOf("YARN_OPTS") + " " + scripts.textOf(serviceVariable());
        // Hadoop's yarn-config.sh puts YARN_OPTS, if that is set, in the place of HADOOP_OPTS.
        return scripts.textOf("YARN_OPTS").isEmpty() || own.contains("HADOOP_OPTS")
                ? scripts.textOf("HADOOP_OPTS") + " " + own
                : own;
    }

    /** The JVM options of the worker or NodeManager, which launches tasks. */
    public String launcherOptions() {
        return isOnYarn()
                ? serviceOptions()
                : environment.textOf("SPARK_DAEMON_JAVA_OPTS") + " " + environment.textOf("SPARK_WORKER_OPTS");
    }

    public String dataNodeOptions() {
        return scriptsIn(hdfsDirectory, "hadoop-env.sh", "hdfs-env.sh").textOf("HDFS_DATANODE_OPTS");
    }

    /** Hadoop puts the old variable, where that is set, in the new one's place. The lines of {@code install} only may set it. */
    public String nameNodeOptions() {
        ShellVariables script = scriptsIn(hdfsDirectory, "hadoop-env.sh", "hdfs-env.sh");
        String current = script.textOf("HDFS_NAMENODE_OPTS");
        return script.get("HADOOP_NAMENODE_OPTS")
                .filter(old -> !old.certain().isBlank() || current.isEmpty())
                .map(Value::text)
                .orElse(current);
    }

    public List<Path> dataNodeDirectories() {
        return List.copyOf(dataDirectories().keySet());
    }

    /** Of one of the DataNode's directories, as HDFS names it. */
    public Optional<String> storageTypeOf(Path directory) {
        return dataDirectories().entrySet().stream()
                .filter(entry -> entry.getKey().normalize().equals(directory.normalize()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** In order, each with its storage type. */
    private Map<Path, String> dataDirectories() {
        Map<Path, String> types = new LinkedHashMap<>();
        new SiteFiles(hdfsDirectory, List.of("core-site.xml", "hdfs-site.xml"))
                .get(DATA_DIRECTORIES).filter(value -> value.doubt().isEmpty()).stream()
                        .flatMap(value -> Stream.of(value.text().split("[,\n]")))
                        .flatMap(entry -> HDFS_DIRECTORY.matcher(entry.strip()).results())
                        .forEach(entry -> types.put(
                                Path.of(entry.group(2)),
                                Objects.requireNonNullElse(entry.group(1), "DISK")
                                        .toUpperCase(Locale.ROOT)));
        return types;
    }

    public Optional<Integer> dataNodePort() {
        return new SiteFiles(hdfsDirectory, List.of("core-site.xml", "hdfs-site.xml"))
                .get("dfs.datanode.address")
                .map(value -> value.text().substring(value.text().lastIndexOf(':') + 1))
                .filter(port -> port.matches("\\d{1,5}"))
                .map(Integer::valueOf);
    }

    /** One shell runs them in turn, so each adds to what the last has set, or replaces it. */
    private static ShellVariables scriptsIn(Path directory, String... names) {
        return new ShellVariables(
                directory,
                Stream.of(names).map(name -> textOf(directory.resolve(name))).collect(Collectors.joining("\n")));
    }

    public String executorOptions() {
        return spark("spark.executor.defaultJavaOptions").orElse("") + " "
                + spark("spark.executor.extraJavaOptions").orElse("");
    }

    /** Whether the defaults that Spark's jobs start from are here, as they are not in a NodeManager's directory. */
    public boolean hasSparkDefaults() {
        return framework == Framework.SPARK || !defaults.isEmpty();
    }

    /** From {@code spark-defaults.conf}. */
    public Optional<String> spark(String key) {
        return Optional.ofNullable(defaults.getProperty(key)).map(String::strip);
    }

    /** What an option gives the worker, or a service that runs apart, if that is certain. */
    public Optional<String> forWorker(String key) {
        return optionsWith(key, serviceVariable(), "SPARK_DAEMON_JAVA_OPTS")
                .findFirst()
                .flatMap(options ->
                        Optional.of(lastValue(key, options.text())).filter(lastValue(key, options.certain())::equals))
                .filter(value -> !value.matches(".*[$`].*"));
    }

    /** Of several, the JVM takes the last. Empty if there is none. */
    private static String lastValue(String key, String options) {
        String option = "-D" + key + "=";
        int at = options.lastIndexOf(option);
        return at < 0 ? "" : options.substring(at + option.length()).split("\\s", 2)[0];
    }

    /** From Hadoop's files. */
    public Optional<String> hadoop(String key) {
        return site.get(key).map(Value::text);
    }

    /** What Hadoop's scripts are known to put in the environment of its daemons. */
    public Map<String, String> hadoopVariables() {
        Map<String, String> variables = new HashMap<>(
                Map.of("HADOOP_CONF_DIR", hadoopDirectory.toAbsolutePath().toString()));
        variables.putAll(
                scriptsIn(hadoopDirectory, "hadoop-env.sh", "yarn-env.sh").certain());
        return variables;
    }

    /** Logs only help, so it does without those that it cannot find. */
    List<Path> logsIfKnown() {
        try {
            return logs();
        } catch (BadInputException e) {
            LOG.warn("No task logs are watched. {}", e.getMessage());
            return List.of();
        }
    }

    /** Takes each local directory for a disk. */
    List<Path> disks() {
        String keys =
                framework == Framework.SPARK ? "SPARK_LOCAL_DIRS or spark.local.dir" : "yarn.nodemanager.local-dirs";
        Optional<Value> value = framework == Framework.SPARK
                ? environment.get("SPARK_LOCAL_DIRS").or(this::sparkLocalDir)
                : site.get(keys);
        return value.map(found -> paths(keys, found))
                .filter(paths -> !paths.isEmpty())
                .orElseThrow(() ->
                        new BadInputException("framework_conf: " + directory + " does not set " + keys + INSTEAD));
    }

    private Optional<Value> sparkLocalDir() {
        String key = "spark.local.dir";
        return optionsWith(key, "SPARK_WORKER_OPTS", "SPARK_DAEMON_JAVA_OPTS", "SPARK_SHUFFLE_OPTS")
                .map(options -> new Value("", options.where(), "is set in a JVM option"))
                .findFirst()
                .or(() -> spark(key)
                        .map(text -> new Value(
                                text,
                                directory.resolve(DEFAULTS).toString(),
                                text.contains("$") ? "depends on a variable" : "")));
    }

    private Stream<Value> optionsWith(String key, String... variables) {
        return Stream.of(variables)
                .flatMap(name -> environment.get(name).stream())
                .filter(options -> options.text().contains("-D" + key + "="));
    }

    private List<Path> logs() {
        if (framework != Framework.SPARK) {
            String key = "yarn.nodemanager.log-dirs";
            return site.get(key).map(value -> paths(key, value)).orElse(List.of());
        }
        return environment
                .get("SPARK_WORKER_DIR")
                .map(value -> paths("SPARK_WORKER_DIR", value))
                .orElse(List.of(directory.toAbsolutePath().resolveSibling("work")));
    }

    private List<Path> paths(String key, Value value) {
        String blame = "framework_conf: " + value.where() + ": " + key + " ";
        if (!value.doubt().isEmpty()) {
            throw new BadInputException(blame + value.doubt() + INSTEAD);
        }
        List<Path> paths = new ArrayList<>();
        // Hadoop splits its lists at line ends too.
        for (String entry : value.text().split(framework == Framework.SPARK ? "," : "[,\n]", -1)) {
            String path = entry.strip().replaceFirst("^file:(//)?", "");
            if (path.contains("\uFFFD")) {
                throw new BadInputException(blame + "is not UTF-8 text" + INSTEAD);
            } else if (path.startsWith("/")) {
                paths.add(Path.of(path));
            } else if (!path.isEmpty()) {
                throw new BadInputException(blame + "has '" + path + "', which is not an absolute path" + INSTEAD);
            }
        }
        return paths;
    }

    /** Empty for a missing file. Bytes that are not UTF-8 matter only in a value that is used. */
    private static String textOf(Path file) {
        try {
            String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
            if (text.contains("\0")) {
                throw new BadInputException(file + ": not UTF-8 text; save it as UTF-8");
            }
            return text.replaceFirst("^\uFEFF", "");
        } catch (NoSuchFileException e) {
            return "";
        } catch (IOException e) {
            throw BadInputException.ofFile("framework_conf: cannot read " + file, e);
        }
    }
}
