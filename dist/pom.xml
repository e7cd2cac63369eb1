<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foreflow</groupId>
    <artifactId>foreflow</artifactId>
    <version>${revision}</version>
  </parent>

  <artifactId>foreflow-dist</artifactId>
  <description>The release archive.</description>

  <dependencies>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-fixtures</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <configuration>
          <!-- Root's tar keeps owners, so whoever has the builder's number on a host could change the hook. -->
          <overrideUid>0</overrideUid>
          <overrideUserName>root</overrideUserName>
          <overrideGid>0</overrideGid>
          <overrideGroupName>root</overrideGroupName>
          <descriptors>
            <descriptor>archive.xml</descriptor>
          </descriptors>
          <finalName>foreflow-${project.version}</finalName>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
          <tarLongFileMode>posix</tarLongFileMode>
        </configuration>
        <executions>
          <execution>
            <id>stage</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <formats>dir</formats>
              <finalName>staged</finalName>
            </configuration>
          </execution>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <!-- By these sums `install` tells a copy that was cut short. Another version's archive goes, since the manual names foreflow-*.tar.gz. -->
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <version>3.6.4</version>
        <executions>
          <execution>
            <phase>prepare-package</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <skip>${assembly.skipAssembly}</skip>
              <workingDirectory>${project.build.directory}</workingDirectory>
              <executable>sh</executable>
              <arguments>
                <argument>-ec</argument>
                <argument>(cd staged/staged; find * -type f ! -name SHA256SUMS | sort | xargs sha256sum) >SHA256SUMS; rm -r staged
                  find . -maxdepth 1 -name 'foreflow-*.tar.gz' ! -name foreflow-${project.version}.tar.gz -delete</argument>
              </arguments>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <release>foreflow-${project.version}</release>
          </systemPropertyVariables>
          <environmentVariables>
            <_JAVA_OPTIONS>${test.compiler}</_JAVA_OPTIONS>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
