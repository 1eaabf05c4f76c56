<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-worker</artifactId>
  <description>The worker process, which runs the engine on the node runtime.</description>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-node</artifactId>
    </dependency>
  </dependencies>
</project>
