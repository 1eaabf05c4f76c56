<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-launcher</artifactId>
  <description>Starts node processes, and runs local clusters.</description>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-gateway</artifactId>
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
      <artifactId>keylane-worker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-transfer</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-json</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
