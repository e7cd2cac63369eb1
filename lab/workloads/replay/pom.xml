<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foreflow</groupId>
    <artifactId>foreflow</artifactId>
    <version>${revision}</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>

  <artifactId>foreflow-replay</artifactId>
  <description>Synthetic tasks that behave as Spark does on disk and on the wire.</description>

  <dependencies>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-scenario</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- Named here so that it wins over the older one that Spark's metrics bring. -->
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
      <version>${slf4j.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.spark</groupId>
      <artifactId>spark-network-shuffle_2.13</artifactId>
      <version>${spark.version}</version>
      <exclusions>
        <!-- The service keeps no database here, and logs through the same SLF4J provider as everything else. -->
        <exclusion>
          <groupId>org.rocksdb</groupId>
          <artifactId>rocksdbjni</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.apache.logging.log4j</groupId>
          <artifactId>log4j-slf4j2-impl</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>
</project>
