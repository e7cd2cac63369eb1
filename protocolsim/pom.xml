<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 http://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.foreflow</groupId>
    <artifactId>foreflow</artifactId>
    <version>${revision}</version>
  </parent>

  <artifactId>foreflow-protocolsim</artifactId>
  <description>A seeded simulation of agents, switches and controllers under faults. It is all tests.</description>

  <dependencies>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-controller</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-scheduler</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-tunnel</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-fabric</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.foreflow</groupId>
      <artifactId>foreflow-check</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
