<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foreflow</groupId>
    <artifactId>foreflow</artifactId>
    <version>${revision}</version>
  </parent>

  <artifactId>foreflow-cli</artifactId>
  <description>The foreflow command.</description>

  <!-- The lab's modules are optional, which keeps them and their libraries out of the archive. -->
  <dependencies>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-event-logs</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-traces</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-controller</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-agent</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-emulator</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-simulator</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-harness</artifactId>
      <version>${project.version}</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <!-- Only so that its jar is built. It belongs on a shuffle server's class path, and not on this one. -->
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-hook</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <version>1.4.1</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <!-- Unlike an argument, it reaches every node that a test starts, and overrides the node's own options. -->
            <_JAVA_OPTIONS>${test.compiler}</_JAVA_OPTIONS>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
