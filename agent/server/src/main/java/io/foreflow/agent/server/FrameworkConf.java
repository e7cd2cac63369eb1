package io.foreflow.agent.server;

import io.foreflow.agent.frameworks.Framework;
import io.foreflow.agent.frameworks.FrameworkSettings;
import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;

/** What a framework's own configuration directory says. Nothing in it is run, and no variable is expanded. */
public record FrameworkConf(Path directory, Framework framework, Map<String, String> values) {
    private static final Pattern ASSIGNMENT =
            Pattern.compile("\\s*(?:export\\s+)?(\\w+)=(?:\"([^\"]*)\"|'([^']*)'|(\\S*)).*");

    /**
     * Reads Hadoop's {@code yarn-site.xml} and {@code mapred-site.xml}, or Spark's defaults and {@code spark-env.sh}.
     * Spark's directory often has copies of Hadoop's files, and then only {@code named} can say which is meant.
     */
    public static FrameworkConf read(Path directory, Optional<Framework> named) {
        Map<String, String> values = new HashMap<>();
        try {
            boolean yarn = readSite(directory.resolve("yarn-site.xml"), values);
            boolean hadoop = readSite(directory.resolve("mapred-site.xml"), values) || yarn;
            boolean defaults = readDefaults(directory.resolve("spark-defaults.conf"), values);
            boolean spark = readScript(directory.resolve("spark-env.sh"), values) || defaults;
            if (hadoop && spark) {
                Framework meant = named.orElseThrow(() -> new BadInputException("framework_conf: " + directory
                        + " has both Spark's and Hadoop's files; give the name and disks under 'framework'"));
                return new FrameworkConf(directory, meant, values);
            } else if (hadoop || spark) {
                return new FrameworkConf(directory, spark ? Framework.SPARK : Framework.HADOOP, values);
            }
        } catch (IOException | SAXException | ParserConfigurationException | IllegalArgumentException e) {
            throw new BadInputException("framework_conf: cannot read the files in " + directory + ": " + e, e);
        }
        throw new BadInputException("framework_conf: " + directory
                + " has none of spark-defaults.conf, spark-env.sh, yarn-site.xml and mapred-site.xml");
    }

    /** The first of the keys that is set. */
    public Optional<String> get(String... keys) {
        return Arrays.stream(keys).filter(values::containsKey).map(values::get).findFirst();
    }

    /** Takes each local directory for a disk. */
    public FrameworkSettings toSettings() {
        boolean spark = framework == Framework.SPARK;
        String[] diskKeys = spark
                ? new String[] {"SPARK_LOCAL_DIRS", "spark.local.dir"}
                : new String[] {"yarn.nodemanager.local-dirs"};
        List<Path> disks = get(diskKeys)
                .map(this::paths)
                .filter(paths -> !paths.isEmpty())
                .orElseThrow(() -> new BadInputException("framework_conf: " + directory + " does not set "
                        + String.join(" or ", diskKeys) + "; list the directories under 'framework' instead"));
        List<Path> logs = get(spark ? "SPARK_WORKER_DIR" : "yarn.nodemanager.log-dirs")
                .map(this::paths)
                .orElse(spark ? List.of(directory.toAbsolutePath().resolveSibling("work")) : List.of());
        return new FrameworkSettings(framework, disks, logs);
    }

    private List<Path> paths(String list) {
        if (list.contains("$") || list.contains("`")) {
            throw new BadInputException("framework_conf: '" + list + "' in " + directory
                    + " depends on a variable; list the directories under 'framework' instead");
        }
        return Arrays.stream(list.split(","))
                .map(entry -> entry.strip().replaceFirst("^file:(//)?", ""))
                .filter(entry -> !entry.isEmpty())
                .map(Path::of)
                .toList();
    }

    private static boolean readDefaults(Path file, Map<String, String> values) throws IOException {
        if (Files.notExists(file)) {
            return false;
        }
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        properties
                .stringPropertyNames()
                .forEach(key -> values.put(key, properties.getProperty(key).strip()));
        return true;
    }

    private static boolean readScript(Path file, Map<String, String> values) throws IOException {
        if (Files.notExists(file)) {
            return false;
        }
        for (String line : Files.readAllLines(file)) {
            Matcher match = ASSIGNMENT.matcher(line);
            if (match.matches()) {
                values.put(match.group(1), match.group(match.group(2) != null ? 2 : match.group(3) != null ? 3 : 4));
            }
        }
        return true;
    }

    private static boolean readSite(Path file, Map<String, String> values)
            throws IOException, SAXException, ParserConfigurationException {
        if (Files.notExists(file)) {
            return false;
        }
        DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
        factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
        NodeList properties = factory.newDocumentBuilder().parse(file.toFile()).getElementsByTagName("property");
        for (int i = 0; i < properties.getLength(); i++) {
            Element property = (Element) properties.item(i);
            values.put(textOf(property, "name"), textOf(property, "value"));
        }
        return true;
    }

    private static String textOf(Element property, String tag) {
        NodeList found = property.getElementsByTagName(tag);
        return found.getLength() == 0 ? "" : found.item(0).getTextContent().strip();
    }
}
