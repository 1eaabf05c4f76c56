# The build context is the distribution, with the job's jar in jobs/.
FROM eclipse-temurin:17-jre
RUN apt-get update && apt-get install --yes --no-install-recommends curl && rm -rf /var/lib/apt/lists/*
COPY . /opt/keylane
USER 10001
ENTRYPOINT ["/opt/keylane/bin/keylane"]
