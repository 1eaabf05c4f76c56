# The build context is the distribution, with the job's jar in jobs/.
FROM eclipse-temurin:17-jre
COPY . /opt/keylane
USER 10001
ENTRYPOINT ["/opt/keylane/bin/keylane"]
