<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.keylane</groupId>
    <artifactId>keylane-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>keylane-cli</artifactId>
  <description>The keylane command.</description>

  <dependencies>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-launcher</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-transfer</artifactId>
    </dependency>
    <dependency>
      <groupId>io.keylane</groupId>
      <artifactId>keylane-kafka</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
