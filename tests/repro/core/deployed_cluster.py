"""Runs HistoryJob on a deployment of separately started nodes, which unlike a local cluster can have five coordinators."""

import json
import os
import subprocess

from harness import BASE_PORT, COMPILER_OPTION, Cluster, wait_until


class DeployedCluster(Cluster):
    """Does not support the faults that run `cluster add-node` or `cluster stop`."""

    coordinator_count = 5

    def start_cluster(self):
        counts = {"coordinator": self.coordinator_count, "storage": self.storage_nodes, "worker": self.workers}
        names = [(role, f"{role}-{index}") for role, count in counts.items() for index in range(count)]
        self.nodes = {name: {"role": role, "pid": 0, "ports": [BASE_PORT + 2 * index, BASE_PORT + 2 * index + 1],
                             "data_directory": str(self.cluster_directory / name)} for index, (role, name) in enumerate(names)}
        subprocess.run([self.distribution / "bin/keylane", "init", "--dir", self.cluster_directory], check=True, stdout=subprocess.DEVNULL)
        settings = self.create_settings() | {
            "cluster.coordinators": ",".join(f"{name}@127.0.0.1:{self.nodes[name]['ports'][0]}" for name in self.list_names("coordinator")),
            "cluster.security-directory": self.cluster_directory / "security", "cluster.expected-storage-nodes": self.storage_nodes,
            "cluster.expected-workers": self.workers, "storage.latency": self.latency, "worker.job": "history", "worker.tasks": self.tasks,
            "worker.threads": 2, "worker.job-arguments": json.dumps([str(argument) for argument in self.list_job_arguments()])}
        self.configuration_file = self.cluster_directory / "keylane.properties"
        self.configuration_file.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        for name in self.nodes:
            self.launch_node(name)

    def launch_node(self, name):
        node = self.nodes[name]
        heap = {"coordinator": "192m", "storage": self.storage_heap, "worker": self.worker_heap}[node["role"]]
        command = [self.distribution / "bin/keylane", node["role"], "--config", self.configuration_file, f"--set=node.name={name}",
                   f"--set=node.data-directory={node['data_directory']}", f"--set=node.port={node['ports'][0]}", f"--set=node.admin-port={node['ports'][1]}",
                   *(f"--jvm-option={option}" for option in (f"-Xmx{heap}", COMPILER_OPTION, "-XX:-AlwaysPreTouch")),
                   *(["--class-path", self.directory / "classes"] if node["role"] == "worker" else [])]
        process = subprocess.Popen(command, stdout=open(self.directory / f"{name}.log", "a"), stderr=subprocess.STDOUT,
                                   env={**os.environ, "AWS_EC2_METADATA_DISABLED": "true"})
        self.children.append(process)
        node["pid"] = process.pid

    def start_node(self, name):
        wait_until(lambda: not self.find_pid(name), 20)
        self.launch_node(name)
        wait_until(lambda: not self.find_pid(name) or not self.request_node(name, "GET", "/health").startswith("error"), 60)

    def read_nodes(self):
        return self.nodes

    def list_target_options(self):
        return ["--config", self.configuration_file, "--class-path", self.directory / "classes"]
