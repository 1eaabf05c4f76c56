<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-testing</artifactId>
  <description>The test harness for jobs: a simulated cluster on the calling thread.</description>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-engine</artifactId>
    </dependency>
    <!-- The harness runs the state machines without their process, network and Raft. -->
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-storage</artifactId>
      <exclusions>
        <exclusion>
          <groupId>io.keylane</groupId>
          <artifactId>keylane-node</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-coordinator</artifactId>
      <exclusions>
        <exclusion>
          <groupId>io.keylane</groupId>
          <artifactId>keylane-node</artifactId>
        </exclusion>
        <exclusion>
          <groupId>org.apache.ratis</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-protocol</artifactId>
      <classifier>simulation</classifier>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-store</artifactId>
      <classifier>simulation</classifier>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-storage</artifactId>
      <classifier>simulation</classifier>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
