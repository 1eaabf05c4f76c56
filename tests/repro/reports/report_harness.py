"""Extends ../kafka/harness.py with a second listener for the job, which has authentication or a proxy. Run the scripts from the project's root."""

import selectors
import socket
import subprocess
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

REPORT_DIRECTORY = Path(__file__).resolve().parent
sys.path.append(str(REPORT_DIRECTORY.parent / "kafka"))

from harness import (  # noqa: E402,F401
    CONTROLLER_ID,
    CONTROLLER_PORT,
    HOST,
    JDK_PREFIX,
    KEYLANE_COMMAND,
    KafkaCluster,
    KeylaneCluster,
    RunError,  # noqa: E402,F401
    find_class_path,
    log_event,
    poll_until,
    run_command,
    run_script,
    wait_until,
)

CLIENT_BASE_PORT = CONTROLLER_PORT + 20
PROXY_BASE_PORT = CONTROLLER_PORT + 40
KEYS = [f"key-{index}" for index in range(60)]
STORE_PASSWORD = "test-only"
AUTHORIZER_SETTINGS = {"authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer", "super.users": "User:ANONYMOUS"}
SCRAM_MODULE = "org.apache.kafka.common.security.scram.ScramLoginModule required"
SCRAM_SETTINGS = {
    "listener.name.client.sasl.enabled.mechanisms": "SCRAM-SHA-512",
    "listener.name.client.scram-sha-512.sasl.jaas.config": f"{SCRAM_MODULE};",
}


def create_scram_properties(password, protocol="SASL_PLAINTEXT"):
    return {"security.protocol": protocol, "sasl.mechanism": "SCRAM-SHA-512", "sasl.jaas.config": f'{SCRAM_MODULE} username="job" password="{password}";'}


class ListenerKafka(KafkaCluster):
    """Each broker also has the listener CLIENT. Tools and replication use PLAINTEXT."""

    def __init__(self, cleanup, directory, broker_count=1, broker_settings=None, protocol="PLAINTEXT", advertised_base_port=CLIENT_BASE_PORT):
        self._protocol = protocol
        self._advertised_base_port = advertised_base_port
        super().__init__(cleanup, directory, broker_count, broker_settings)
        self.client_servers = ",".join(f"{HOST}:{advertised_base_port + broker_id}" for broker_id in self.broker_ids)
        self._admin_tool = self._start_process(
            self.create_java_command("-Xmx256m", "AdminTool", self.servers),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=(directory / "admin-tool.log").open("wb"),
            text=True,
        )

    def run_admin_tool(self, *words):
        """Returns the output lines of one AdminTool command."""
        kafka_tool, self._tool = self._tool, self._admin_tool
        try:
            return self.run_tool(*words)
        finally:
            self._tool = kafka_tool

    def open_reference_producer(self, properties):
        """Opens a KafkaProducer on the job's listener, for the topic "reference"."""
        properties_file = self.directory / "reference.properties"
        properties_file.write_text("".join(f"{name}={value}\n" for name, value in ({"bootstrap.servers": self.client_servers} | properties).items()))
        self.run_admin_tool("open-reference-producer", properties_file)

    def send_reference_record(self):
        """Returns the time until the acknowledgment, in seconds."""
        return float(self.run_admin_tool("send-reference-record", "reference")[0])

    def grant_documented_permissions(self, user="job"):
        """Grants the table of docs/guide/kafka.md#permissions."""
        for rule in (
            "TOPIC input READ DESCRIBE DESCRIBE_CONFIGS",
            "TOPIC output* WRITE DESCRIBE DESCRIBE_CONFIGS READ",
            "TOPIC keylane-progress READ WRITE DESCRIBE DESCRIBE_CONFIGS CREATE ALTER_CONFIGS",
            "TRANSACTIONAL_ID keylane-* WRITE DESCRIBE",
            "CLUSTER kafka-cluster DESCRIBE_CONFIGS DESCRIBE ALTER",
            "GROUP keylane-* READ",
        ):
            self.run_admin_tool("add-acls", user, rule)

    def _format_node(self, node_id, broker_settings):
        settings = {"listener.security.protocol.map": f"CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,CLIENT:{self._protocol}"}
        if node_id == CONTROLLER_ID:
            sources = [str(path) for path in REPORT_DIRECTORY.glob("*.java") if not path.stem.endswith("Job")]
            run_command([f"{JDK_PREFIX}javac", f"@{self._argument_file}", "-proc:none", "-d", str(self.directory / "tool-classes"), *sources])
        else:
            listener = f"PLAINTEXT://{HOST}:{CONTROLLER_PORT + node_id}"
            settings |= {
                "listeners": f"{listener},CLIENT://{HOST}:{CLIENT_BASE_PORT + node_id}",
                "inter.broker.listener.name": "PLAINTEXT",
                "advertised.listeners": f"{listener},CLIENT://{HOST}:{self._advertised_base_port + node_id}",
                "broker.rack": f"zone-{node_id}",
            }
        super()._format_node(node_id, settings | broker_settings)


class CountRun(KeylaneCluster):
    """Runs CountJob of ../kafka, or a job of this directory. Each round of input has one record for each of KEYS."""

    def __init__(self, cleanup, directory, kafka, assignment="1/1/1", output_settings=(), input_settings=()):
        super().__init__(cleanup, directory, kafka)
        self.round_count = 0
        sources = sorted(REPORT_DIRECTORY.glob("*Job.java"))
        class_path = find_class_path("KEYLANE_CLI_JAVA_OPTIONS", [*KEYLANE_COMMAND, "--version"])
        run_command(
            [f"{JDK_PREFIX}javac", "-cp", f"{class_path}:{self.classes_directory}", "-proc:none", "-d", str(self.classes_directory), *map(str, sources)]
        )
        with (self.classes_directory / "META-INF" / "services" / "io.keylane.api.Job").open("a") as service_file:
            service_file.writelines(f"{source.stem}\n" for source in sources)
        kafka.run_tool("create-topic", "input", assignment, *input_settings)
        kafka.run_tool("create-topic", "output", assignment, *output_settings)
        kafka.run_tool("create-topic", "reference", assignment.split("/")[0])
        kafka.run_tool("open-producer", "writer")

    def start_job(self, properties=None, *job_arguments, **options):
        property_arguments = (f"kafka.{name}={value}" for name, value in (properties or {}).items())
        return self.start_cluster(f"servers={self._kafka.client_servers}", *property_arguments, *job_arguments, **options)

    def send_round(self):
        self.round_count += 1
        self._kafka.run_tool("send-records", "writer", "input", "-", "-", *(f"{key}={self.round_count}" for key in KEYS))

    def has_all_results(self, topic="output"):
        """Returns whether topic has exactly the expected results of all rounds, in each key's order."""
        values_by_key = defaultdict(list)
        for _, _, _, key, value in self._kafka.read_topic(topic):
            values_by_key[key].append(value)
        expected_values = [f"{index}/{index}" for index in range(1, self.round_count + 1)]
        return values_by_key == {key: expected_values for key in KEYS}

    def measure_round(self, timeout_seconds=60):
        """Sends a round. Returns the time until all its results are visible, in seconds, or None after timeout_seconds."""
        self.send_round()
        start_seconds = time.monotonic()
        return round(time.monotonic() - start_seconds, 1) if poll_until(self.has_all_results, timeout_seconds, 0.2) else None

    def require_round(self):
        if self.measure_round() is None:
            raise RunError(f"Expected the results of round={self.round_count}: {self.describe_status()}")

    def describe_status(self):
        status = self.get_status()
        return f"job_state={status['job_state']} attempt={status['attempt']} reason={str(status.get('reason'))[:330]!r}"


class TcpProxy:
    """Forwards a loopback port, and delays each request by delay_seconds.

    After idle_timeout_seconds without traffic, it discards a connection's bytes without closing it, as a NAT gateway does.
    """

    def __init__(self, cleanup, listen_port, target_port, idle_timeout_seconds=float("inf")):
        self.target_port = target_port
        self.delay_seconds = 0
        self.expired_use_count = 0
        self._idle_timeout_seconds = idle_timeout_seconds
        self._listener = cleanup.enter_context(socket.create_server((HOST, listen_port)))
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        with suppress(OSError):
            while True:
                threading.Thread(target=self._forward_connection, args=(self._listener.accept()[0],), daemon=True).start()

    def _forward_connection(self, client):
        with suppress(OSError), client, socket.create_connection((HOST, self.target_port)) as broker, selectors.DefaultSelector() as selector:
            for source, destination in ((client, broker), (broker, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                selector.register(source, selectors.EVENT_READ, destination)
            traffic_seconds, is_expired = time.monotonic(), False
            while data := (key := selector.select()[0][0]).fileobj.recv(1 << 16):
                if not is_expired and time.monotonic() - traffic_seconds > self._idle_timeout_seconds:
                    is_expired = True
                    self.expired_use_count += 1
                if not is_expired:
                    time.sleep(self.delay_seconds if key.data is broker else 0)
                    traffic_seconds = time.monotonic()
                    key.data.sendall(data)


class CertificateAuthority:
    """Issues PKCS12 key stores with keytool."""

    def __init__(self, directory):
        self._directory = directory
        self._store = directory / "authority.p12"
        self.certificate_file = directory / "authority.pem"
        self._run_keytool(self._store, "-genkeypair", "-keyalg", "EC", "-dname", "CN=authority", "-ext", "bc:c", "-startdate", "-2d")
        self._run_keytool(self._store, "-exportcert", "-rfc", "-file", self.certificate_file)

    def issue_store(self, file_name, common_name, lifetime_seconds=80_000):
        """Returns a key store whose certificate expires after lifetime_seconds, which must be less than one day."""
        store, request, chain = (self._directory / f"{file_name}.{suffix}" for suffix in ("p12", "csr", "pem"))
        self._run_keytool(store, "-genkeypair", "-keyalg", "EC", "-dname", f"CN={common_name}")
        self._run_keytool(store, "-certreq", "-file", request)
        self._run_keytool(
            self._store,
            "-gencert",
            "-rfc",
            "-infile",
            request,
            "-outfile",
            chain,
            "-ext",
            f"san=ip:{HOST}",
            "-startdate",
            f"-{86_400 - lifetime_seconds}S",
            "-validity",
            "1",
        )
        chain.write_text(chain.read_text() + self.certificate_file.read_text())
        self._run_keytool(store, "-importcert", "-noprompt", "-file", chain)
        return store

    def create_properties(self, store):
        return {
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": self.certificate_file,
            "ssl.keystore.type": "PKCS12",
            "ssl.keystore.location": store,
            "ssl.keystore.password": STORE_PASSWORD,
        }

    @staticmethod
    def _run_keytool(store, *arguments):
        run_command(
            [f"{JDK_PREFIX}keytool", "-J-XX:TieredStopAtLevel=1", *map(str, arguments), "-alias", "key", "-keystore", str(store), "-storepass", STORE_PASSWORD]
        )
