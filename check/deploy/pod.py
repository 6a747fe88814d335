"""Runs a manifest's container much as Kubernetes would, with no engine and no image.

It is process 1 and the manifest's user, with its mounts, and can write nowhere else.
"""

import os
import shlex
import signal
import subprocess
from pathlib import Path
from typing import Any

import yaml

MANIFESTS = Path(__file__).parents[2] / "deploy/kubernetes"
# The image's own.
FOLDER, PROGRAM = "/var/lib/tidewater", "/run/bin/tidewater"
# It exists only in the network that `.ci/deploy` makes.
NODE = "10.99.0.1"


class Pod:
    """Each volume is a folder of `home`: `claim-NAME`, `secret-NAME` or `map-NAME`."""

    def __init__(self, manifest: str, home: Path, program: Path) -> None:
        documents = yaml.safe_load_all((MANIFESTS / f"{manifest}.yml").read_text())
        [spec] = [it["spec"] for it in documents if it["kind"] in ("Pod", "StatefulSet")]
        self.spec: dict[str, Any] = spec["template"]["spec"] if "template" in spec else spec
        [self.container] = self.spec["containers"]
        self.home, self.program = home, program

    def volume(self, name: str) -> Path:
        [volume] = [it for it in self.spec["volumes"] if it["name"] == name]
        if claim := volume.get("persistentVolumeClaim"):
            folder, mode = self.home / f"claim-{claim['claimName']}", 0o2775
            (folder / "lost+found").mkdir(0o700, parents=True, exist_ok=True)
        elif secret := volume.get("secret"):
            folder, mode = self.home / f"secret-{secret['secretName']}", 0o755
        else:
            folder, mode = self.home / f"map-{volume['configMap']['name']}", 0o755
        folder.mkdir(exist_ok=True)
        os.chown(folder, 0, self.spec["securityContext"]["fsGroup"])
        folder.chmod(mode)
        return folder

    def give(self, volume: str, name: str, content: bytes) -> None:
        [modes] = [it.get("secret", {}) for it in self.spec["volumes"] if it["name"] == volume]
        file = self.volume(volume) / name
        file.write_bytes(content)
        os.chown(file, 0, self.spec["securityContext"]["fsGroup"])
        file.chmod(modes.get("defaultMode", 0o644))

    def is_ready(self) -> bool:
        """Probes it as a kubelet does: from an address that is not loopback, and trusting any certificate."""
        probe = self.container["readinessProbe"]["httpGet"]
        [port] = [it["containerPort"] for it in self.container["ports"] if it["name"] == probe["port"]]
        url = f"{probe.get('scheme', 'HTTP').lower()}://127.0.0.1:{port}{probe['path']}"
        subprocess.run(["ip", "address", "replace", f"{NODE}/32", "dev", "lo"], check=True)
        curl = ["curl", "-sfk", "--noproxy", "*", "--max-time", "30", "--interface", NODE, url]
        return subprocess.run(curl, stdout=subprocess.DEVNULL).returncode == 0

    def start(self, *arguments: object) -> subprocess.Popen[bytes]:
        """With the manifest's arguments, unless it is given others."""
        steps = ["mount -t tmpfs -o mode=755 none /run", "mount -t tmpfs -o mode=755 none /var/lib"]
        mounts = [(self.program, PROGRAM, True)] + [
            (self.volume(it["name"]) / it.get("subPath", ""), it["mountPath"], it.get("readOnly"))
            for it in self.container["volumeMounts"]
        ]
        for source, target, is_read_only in mounts:
            steps += [f"mkdir -p {target if source.is_dir() else Path(target).parent}", f"touch {target}"]
            steps += [shlex.join(["mount", "-o", "bind,ro" if is_read_only else "bind", str(source), target])]
        steps += [f"mount -t tmpfs -o ro none {folder}" for folder in ("/tmp", "/var/tmp")]
        user = self.spec["securityContext"]
        who = f"--reuid {user['runAsUser']} --regid {user['runAsGroup']} --clear-groups --no-new-privs"
        words = shlex.join(map(str, arguments or self.container["args"]))
        script = " && ".join([*steps, f"cd {FOLDER}", f"exec setpriv {who} {PROGRAM} {words}"])
        given = {it["name"]: it["value"] for it in self.container.get("env", [])}
        command = ["unshare", "--mount", "--pid", "--fork", "sh", "-c", script]
        with open(self.home / "pods.log", "ab") as log:
            environment = {"PATH": os.environ["PATH"], **given}
            return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=log)


def first_process(pod: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{pod.pid}/task/{pod.pid}/children").read_text())


def terminate(pod: subprocess.Popen[bytes]) -> int:
    os.kill(first_process(pod), signal.SIGTERM)
    return pod.wait(120)
