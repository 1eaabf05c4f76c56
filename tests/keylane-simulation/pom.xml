<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-simulation</artifactId>
  <description>Deterministic simulation of a whole cluster.</description>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-coordinator</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-engine</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-store</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-storage</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-coordinator</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>
</project>
