"""Runs what the Helm chart renders, as Kubernetes would, but as processes on loopback."""

import json
import re
import shutil
import subprocess
import tempfile
import threading
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import yaml
from command import BIN, output
from headwater_lab.running.ports import reserve_ports
from hubs import Hubs

ROOT = Path(__file__).resolve().parents[2]
CHART = ROOT / "packaging/chart"
HELM = shutil.which(ROOT / ".venv/helm/bin/helm") or shutil.which("helm")


def helm(*words):
    return subprocess.run([HELM, *words], capture_output=True, text=True, timeout=120)


def render(*options):
    """The objects, by kind and name."""
    done = helm("template", "run", CHART, *options)
    assert done.returncode == 0, done.stderr
    found = {}
    for each in filter(None, yaml.safe_load_all(done.stdout)):
        found.setdefault(each["kind"], {})[each["metadata"]["name"]] = each
    return found


def files_in(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


class Pods(Hubs):
    """Each volume is a folder. Only a claim's outlasts its pod."""

    def __init__(self, root, regions, *options):
        self.root, self.processes, self.probes, self.read_only = root, {}, {}, {}
        port = reserve_ports(9 * len(regions))[0]
        named = (f"--region={name}" for name in regions)
        output("init", self.folder, f"--base-port={port}", *named, *options)
        self.edit("[hub]\n", "[hub]\nbeat = 0.3\n")
        self.objects = render(
            f"--set-file=cluster={self.folder}/cluster.toml", f"--set=leastVoters={len(regions)}"
        )
        self.names = list(self.objects["StatefulSet"])

    def claim(self, name):
        return self.root / "claims" / name

    def create(self, name):
        spec = self.objects["StatefulSet"][name]["spec"]
        [claim], [hub] = spec["volumeClaimTemplates"], spec["template"]["spec"]["containers"]
        self.probes[name] = reserve_ports(1)[0], hub["readinessProbe"]["httpGet"]["path"]
        self.claim(name).mkdir(parents=True, exist_ok=True)
        folders = {claim["metadata"]["name"]: self.claim(name)}
        for volume in spec["template"]["spec"]["volumes"]:
            folder = folders[volume["name"]] = Path(tempfile.mkdtemp(dir=self.root))
            for path, text in self.project(volume):
                probed = f'"[::]:{hub["ports"][0]["containerPort"]}"'
                text = text.replace(probed, f'"[::]:{self.probes[name][0]}"')
                (folder / path).parent.mkdir(exist_ok=True)
                (folder / path).write_text(self.resolve(text))
        mounts = {each["mountPath"]: folders[each["name"]] for each in hub["volumeMounts"]}
        for each in hub["volumeMounts"]:
            if each.get("readOnly"):
                self.read_only[folders[each["name"]]] = files_in(folders[each["name"]])
        program, *words = (
            re.sub("|".join(mounts), lambda path: str(mounts[path[0]]), word)
            for word in hub["command"]
        )
        self.start(name, BIN / program, *words)
        return mounts

    def project(self, volume):
        for source in volume.get("projected", {}).get("sources", []):
            if "configMap" in source:
                yield from self.objects["ConfigMap"][source["configMap"]["name"]]["data"].items()
            for item in source.get("secret", {}).get("items", []):
                file = self.folder / "credentials" / item["key"]
                if file.exists() or not source["secret"].get("optional"):
                    yield item["path"], file.read_text()

    def resolve(self, text):
        """Only the ports of Services can be reached."""
        for name, service in self.objects["Service"].items():
            for port in service["spec"]["ports"]:
                text = text.replace(f'"{name}:{port["port"]}"', f'"127.0.0.1:{port["port"]}"')
        return text

    def is_ready(self, name):
        """None if it doesn't answer."""
        port, path = self.probes[name]
        probe = HTTPConnection("127.0.0.1", port, timeout=60)
        try:
            probe.request("GET", path)
            return probe.getresponse().status == 200
        except (OSError, HTTPException):
            return None
        finally:
            probe.close()


def rendered(folder, *options):
    return render(f"--set-file=cluster={folder}/cluster.toml", "--set=leastVoters=1", *options)


def upgraded(folder, installed):
    """What `helm upgrade` renders, with a stand-in for Kubernetes that has those objects."""
    answers = {
        "/version": {"major": "1", "minor": "30", "gitVersion": "v1.30.0"},
        "/api": {"kind": "APIVersions", "versions": ["v1"]},
        "/apis": {"kind": "APIGroupList", "groups": []},
        "/api/v1/namespaces/default/configmaps/run": installed["ConfigMap"]["run"],
    }
    for kind, named in installed.items():
        version = next(iter(named.values()))["apiVersion"]
        group = version.rpartition("/")[0]
        listed = {"kind": "APIResourceList", "groupVersion": version, "resources": []}
        answers.setdefault(f"/api{'s' if group else ''}/{version}", listed)["resources"].append(
            {"name": f"{kind.lower()}s", "kind": kind, "namespaced": True, "verbs": ["get"]}
        )
        if group:
            versions = [{"groupVersion": version, "version": "v1"}]
            answers["/apis"]["groups"].append({"name": group, "versions": versions})

    class Api(BaseHTTPRequestHandler):
        def do_GET(self):
            answer = answers.get(self.path.partition("?")[0])
            self.send_response_only(200 if answer else 404)
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(json.dumps(answer or {}).encode())

    with ThreadingHTTPServer(("127.0.0.1", reserve_ports(1)[0]), Api) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"http://127.0.0.1:{server.server_port}"
        file = folder.with_name("kubeconfig")
        config = {
            "clusters": [{"name": "own", "cluster": {"server": address}}],
            "contexts": [{"name": "own", "context": {"cluster": "own"}}],
            "current-context": "own",
        }
        file.write_text(json.dumps(config))
        try:
            return rendered(
                folder,
                "--dry-run=server",
                "--is-upgrade",
                "--disable-openapi-validation",
                f"--kubeconfig={file}",
                f"--kube-apiserver={address}",
            )
        finally:
            server.shutdown()


def file_of_pods(folder):
    return rendered(folder)["ConfigMap"]["run"]["data"]["cluster.toml"]
