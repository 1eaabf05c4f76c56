<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>keylane-distribution</artifactId>
  <packaging>pom</packaging>
  <description>Assembles the installable directory target/keylane and, on install, its archive.</description>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-chaos</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-example-fraud</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-example-merchants</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-files</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-example-nexmark</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- The checker's build collects its own dependencies, which keeps the broker out of lib/. -->
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>fraud-checker</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.7.1</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <descriptors>
                <descriptor>src/assembly/distribution.xml</descriptor>
              </descriptors>
              <finalName>keylane</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
            </configuration>
          </execution>
          <!-- Compression takes several seconds, which a build for ./keylane or for tests need not wait for. -->
          <execution>
            <id>archive</id>
            <phase>install</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <descriptors>
                <descriptor>src/assembly/archive.xml</descriptor>
              </descriptors>
              <finalName>keylane-${project.version}</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
