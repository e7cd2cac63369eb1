package io.foreflow.agent.conf;

import io.foreflow.common.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;
import org.xml.sax.helpers.DefaultHandler;

/** Hadoop's {@code *-site.xml} files, read as its {@code Configuration} reads them. */
final class SiteFiles {
    /** A later file overrides an earlier one, unless the earlier says {@code final}. */
    private static final List<String> FILES = List.of("core-site.xml", "mapred-site.xml", "yarn-site.xml");

    private static final Pattern VARIABLE = Pattern.compile("\\$\\{([^}$ ]+)}");
    /** Hadoop's own limit. */
    private static final int SUBSTITUTIONS_MAX = 20;

    private final Map<String, Value> values = new HashMap<>();
    private final Set<String> finals = new HashSet<>();

    SiteFiles(Path directory) {
        this(directory, FILES);
    }

    SiteFiles(Path directory, List<String> files) {
        files.stream().map(directory::resolve).filter(Files::isRegularFile).forEach(this::read);
    }

    static boolean areIn(Path directory) {
        return FILES.stream().skip(1).map(directory::resolve).anyMatch(Files::isRegularFile);
    }

    /** Puts other keys' values in place of their names. A daemon's own system properties cannot be known. */
    Optional<Value> get(String key) {
        return Optional.ofNullable(values.get(key)).map(value -> {
            String text = value.text();
            for (int i = 0; i < SUBSTITUTIONS_MAX; i++) {
                Matcher variable = VARIABLE.matcher(text);
                Value other = variable.find() ? values.get(variable.group(1)) : null;
                text = other == null ? text : variable.replaceFirst(Matcher.quoteReplacement(other.text()));
            }
            return new Value(text, value.where(), text.contains("${") ? "depends on a variable" : "");
        });
    }

    private void read(Path file) {
        NodeList properties;
        try {
            properties = parser().parse(file.toFile()).getElementsByTagNameNS("*", "property");
        } catch (SAXParseException e) {
            String where =
                    e.getSystemId() == null ? file.toString() : e.getSystemId().replaceFirst("^file:/*", "/");
            throw new BadInputException(
                    "framework_conf: cannot read " + where + ":" + e.getLineNumber() + ": " + e.getMessage(), e);
        } catch (IOException | SAXException | ParserConfigurationException e) {
            throw new BadInputException("framework_conf: cannot read " + file + ": " + e.getMessage(), e);
        }
        for (int i = 0; i < properties.getLength(); i++) {
            Element property = (Element) properties.item(i);
            String name = field(property, "name");
            if (!finals.contains(name) && !field(property, "value").isEmpty()) {
                values.put(name, new Value(field(property, "value"), file.toString(), ""));
            }
            if (field(property, "final").equals("true")) {
                finals.add(name);
            }
        }
    }

    private static DocumentBuilder parser() throws ParserConfigurationException {
        DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
        factory.setXIncludeAware(true);
        DocumentBuilder parser = factory.newDocumentBuilder();
        parser.setErrorHandler(new DefaultHandler());
        parser.setEntityResolver((publicId, systemId) -> {
            if (systemId == null || !systemId.matches("file:(/[^/]|///).*")) {
                throw new SAXException("it includes " + systemId + ", which is not a local file");
            }
            return null;
        });
        return parser;
    }

    /** The last element of that name, or else the attribute. */
    private static String field(Element property, String name) {
        NodeList found = property.getElementsByTagNameNS("*", name);
        return (found.getLength() == 0
                        ? property.getAttribute(name)
                        : found.item(found.getLength() - 1).getTextContent())
                .strip();
    }
}
