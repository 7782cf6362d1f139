<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
    <modelVersion>4.0.0</modelVersion>

    <parent>
        <groupId>io.tierstream</groupId>
        <artifactId>tierstream-parent</artifactId>
        <version>0.2.0-SNAPSHOT</version>
        <relativePath>../../pom.xml</relativePath>
    </parent>

    <artifactId>tierstream-iceberg</artifactId>
    <description>Writes each stream as an Apache Iceberg table. Only servers load it.</description>

    <dependencies>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-protocol-server</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-client</artifactId>
        </dependency>
        <dependency>
            <groupId>org.apache.iceberg</groupId>
            <artifactId>iceberg-core</artifactId>
        </dependency>
        <dependency>
            <groupId>org.apache.iceberg</groupId>
            <artifactId>iceberg-api</artifactId>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-compression</artifactId>
        </dependency>
        <dependency>
            <groupId>org.duckdb</groupId>
            <artifactId>duckdb_jdbc</artifactId>
            <scope>test</scope>
        </dependency>
        <dependency>
            <groupId>io.tierstream</groupId>
            <artifactId>tierstream-testkit</artifactId>
            <scope>test</scope>
        </dependency>
    </dependencies>
</project>
