"""A lab of libvirt hosts, the ways to ask and strike it, and the record of all that happened.

Nothing here judges. Every time is CLOCK_MONOTONIC, in seconds. Run from the root of a checkout.
"""

import array, bisect, collections, contextlib, ctypes, fcntl, gzip, hashlib, http.client, itertools, json
import os, random, re, shutil, signal, socket, ssl, struct, subprocess, sys, tempfile, threading
import time, tomllib, traceback, uuid
from pathlib import Path

HERE, TREE = Path(__file__).resolve().parent, Path.cwd()
os.environ.setdefault("GANGWAY_BIN", str(TREE / "build/bin"))
sys.path += [str(TREE / each) for each in ("lab", "tests/e2e", "tests/defects/lib")]

import libvirt
from gangway_lab import arrivals, persistent, processes, tables
from gangway_lab.breakpoints import Breakpoints
from gangway_lab.errors import LabError
from gangway_lab.layout import read_lines
from harness import Lab
from virt import cluster

now = time.monotonic
libc = ctypes.CDLL(None, use_errno=True)
CONTROL = ["control-1", "control-2", "control-3"]
POWER = ("power-loss", "wipe", "stale-disk")
STATES = {1: "running", 3: "paused", 5: "shut off"}
DEFAULT_MBPS = 16
FREEZE, THAW = 0xC0045877, 0xC0045878
HOOK = """#!/bin/sh
say() { echo "$(date +%s.%N) $1 $GANGWAY_DOMAIN $GANGWAY_MOVE $GANGWAY_DRAIN $GANGWAY_SOURCE $GANGWAY_DESTINATION ${GANGWAY_OUTCOME:--} ${GANGWAY_HOST:--}" >> FOLDER/hooks.log; }
if [ $1 = before ] && [ -e FOLDER/veto-$GANGWAY_DOMAIN ]; then say veto; echo "vetoed by the site"; exit 1; fi
[ $1 = before ] || sleep 0.3
say $1
"""


def uuid_of(name):
    return str(uuid.uuid5(uuid.NAMESPACE_DNS, name))


def slim(reply):
    if isinstance(reply, dict):
        return {k: slim(v) for k, v in reply.items() if k not in ("forecasts", "needs", "seen")}
    return [slim(each) for each in reply] if isinstance(reply, list) else reply


class Schema:
    """Compares replies with docs/openapi.json."""

    def __init__(self):
        self.api = json.loads((TREE / "docs/openapi.json").read_text())
        paths = sorted(self.api["paths"], key=lambda path: path.count("{"))
        self.paths = [(re.compile(re.sub(r"\{\w+\}", "[^/]+", path) + "$"), path) for path in paths]

    def errors(self, route, reply):
        method, path = route.partition("?")[0].split()
        for pattern, name in self.paths:
            if pattern.match(path) and (found := self.api["paths"][name].get(method.lower())):
                kinds = found["responses"]["200"].get("content", {})
                schema = kinds.get("application/json", {}).get("schema")
                return list(self.compare(schema, reply, ""))[:3] if schema else []
        return ["no such route"]

    def compare(self, schema, value, at):
        while "$ref" in schema or "allOf" in schema:
            reference = schema.get("$ref") or schema["allOf"][0]["$ref"]
            schema = self.api["components"]["schemas"][reference.rpartition("/")[2]]
        kinds = dict(
            string=str, integer=int, number=(int, float), boolean=bool, array=list, object=dict
        )
        if not isinstance(
            value, kinds[schema.get("type", "string" if "enum" in schema else "object")]
        ):
            yield f"{at} is {value!r}, and no {schema.get('type')}"
        elif "enum" in schema and value not in schema["enum"]:
            yield f"{at} is {value!r}"
        elif isinstance(value, list):
            for each in value[:2] + value[2:][-1:]:
                yield from self.compare(schema["items"], each, at + "[]")
        elif "properties" in schema:
            yield from (
                f"{at}.{key} is missing" for key in schema.get("required", []) if key not in value
            )
            for key, each in value.items():
                if key in schema["properties"]:
                    yield from self.compare(schema["properties"][key], each, f"{at}.{key}")
                else:
                    yield f"{at}.{key} is not described"


class Rig:
    def __init__(self, seed, version="9.0", racks=(2, 3, 2), room=10, stock=False):
        """With `stock`, QEMU is not root, and libvirt sets the owners of the disks, which it takes to be on NFS."""
        if version == "11.3":
            os.environ["GANGWAY_LAB_OVERLAY"] = str((TREE / "build/backports/usr").resolve())
        else:
            os.environ.pop("GANGWAY_LAB_OVERLAY", None)
        scratch = os.environ.get("GANGWAY_LAB_SCRATCH", "/var/tmp")
        self.lab = Lab(Path(tempfile.mkdtemp(prefix="rec-", dir=scratch)))
        self.folder, self.layout = self.lab.folder, self.lab.layout
        self.document = cluster(hosts=racks, user="root", cap=f"{DEFAULT_MBPS}Mbps") | {
            "seed": seed
        }
        del self.document["vms"], self.document["core"]["tenants"]
        self.document["libvirt"] |= dict(system_disk=True, allow=["/usr/share/seabios"])
        self.stock = stock
        if stock:
            self.document["libvirt"] |= dict(user="libvirt-qemu", ownership=True)
            self.folder.chmod(0o755)
        for rack in self.document["racks"]:
            rack["host_memory"] = f"{32 * room + 4}MiB"
        self.over, self.numbers, self.schema = threading.Event(), itertools.count(1), Schema()
        self.r = dict(
            seed=seed, version=version, unix=time.time() - now(), default_cap=DEFAULT_MBPS * 1e6
        )
        self.r |= {
            key: [] for key in "calls acts faults sights rests rounds mishaps seen files".split()
        }
        self.r |= dict(lives={}, domains={}, room=room)
        self.children, self.mends = set(), []

    # ---- Up and down

    def __enter__(self):
        try:
            self.up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.over.set()
        for child in list(self.children):
            child.kill()
        self.lab.down()
        shutil.rmtree(self.folder, ignore_errors=True)

    def up(self):
        self.lab.up(self.document)
        self.hosts = self.lab.hosts()
        self.uris = {n: h["libvirt_uri"] for n, h in self.hosts.items() if h["rack"]}
        self.r["racks"] = self.rack_of = {n: self.hosts[n]["rack"] for n in self.uris}
        self.racks = sorted(set(self.rack_of.values()))
        certificates = self.layout.certificates
        self.tls = ssl.create_default_context(cafile=certificates / "ca.pem")
        self.tls.load_cert_chain(certificates / "lab.pem", certificates / "lab.key")
        self.spaces = [
            os.open(f"/run/netns/{self.hosts[c]['netns']}", os.O_RDONLY) for c in CONTROL
        ]
        self.home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        self.commands = [self.lab.without_relays(n) for n in range(3)]
        self.locks = {host: threading.RLock() for host in self.hosts}
        self.view = dict.fromkeys(self.uris)  # by host: its domains, or None if libvirtd is silent
        self.breakpoints = Breakpoints(self.layout)
        (hook := self.folder / "hook").write_text(HOOK.replace("FOLDER", str(self.folder)))
        hook.chmod(0o755)
        for host in self.uris:
            files = self.layout.host(host)
            config = tomllib.loads(files.config.read_text())
            config["hooks"] = dict(
                before_move=[str(hook), "before"], after_move=[str(hook), "after"]
            )
            files.config.write_text(tables.dumps(config))
            (folder := files.libvirt / "lib/swtpm-localca").mkdir()
            os.chown(folder, os.stat("/var/lib/swtpm-localca").st_uid, 0)
        for rack in self.racks:
            self.strike("kill", rack)()
        for host in self.uris:
            self.thread(self.watch_libvirt, host)
        self.thread(self.watch_kernel)
        time.sleep(3)
        assert self.soon(60, self.is_healthy), "the lab is not healthy"

    def thread(self, work, *arguments):
        def guarded():
            try:
                work(*arguments)
            except Exception:
                if not self.over.is_set():
                    self.r["mishaps"].append(traceback.format_exc()[-900:])
                    traceback.print_exc()

        (started := threading.Thread(target=guarded, daemon=True)).start()
        return started

    def soon(self, seconds, condition, gap=0.2):
        deadline = now() + seconds
        while not (value := condition()) and now() < deadline:
            time.sleep(gap)
        return value

    def saw(self, kind, **facts):
        self.r["sights"].append(sight := dict(kind=kind, at=now(), **facts))
        return sight

    def hosts_in(self, *places):
        return [h for h in self.hosts if {h, self.rack_of.get(h), "everything"} & set(places)]

    # ---- Domains

    def define(self, name, host, pages=256, shared=96, writes=1, form="raw", tpm=False, nvram=False,
               autostart=False, labels=None, more="", devices="", start=True):  # fmt: skip
        """A raw disk is shareable, so that no lock of QEMU's hides a second copy."""
        guests = self.layout.guests
        spec = dict(seed=1, name=name, number=1, log=str(self.layout.guest_log(name)), witness=True)
        spec |= dict(side_log=str(self.layout.guest_side_log(name)), halts=writes < 3)
        self.layout.guest_spec(name).write_text(
            json.dumps(spec | dict(vms=dict(name=name, memory=32 << 20)))
        )
        own = int.from_bytes(hashlib.sha256(name.encode()).digest()[:4], "little") | 1
        sector = bytes.fromhex((HERE / "recorded_guest.hex").read_text())
        (folder := guests / "nfs" / name).mkdir(parents=True, exist_ok=True)
        for file in (
            self.layout.guest_console(name),
            self.layout.guest_log(name),
            self.layout.guest_side_log(name),
        ):
            file.touch()
            file.chmod(0o666)
        (folder / "console").hardlink_to(self.layout.guest_console(name))
        image = folder / "0.raw"
        image.write_bytes(
            (sector + struct.pack("<IHHHH", own, pages, shared, writes, 0xAA55)).ljust(
                1 << 20, b"\0"
            )
        )
        if form == "qcow2":
            convert = "qemu-img convert -O qcow2 -o cluster_size=4096".split()
            subprocess.run([*convert, image, folder / "0.qcow2"], check=True)
            image.unlink()
            image = folder / "0.qcow2"
        firmware = ""
        if nvram:  # the BIOS as flash, and variables that no template has
            (template := guests / "vars.fd").write_bytes(bytes(1 << 18))
            (file := self.nvram(host, name)).parent.mkdir(exist_ok=True)
            file.write_bytes(os.urandom(1 << 18))
            firmware = f"""<loader readonly='yes' type='pflash'>/usr/share/seabios/bios-256k.bin</loader>
                <nvram template='{template}'>/var/lib/libvirt/qemu/nvram/{name}_VARS.fd</nvram>"""
        if labels:
            words = " ".join(f'{key}="{value}"' for key, value in labels.items())
            more += (
                f'<metadata><gangway:guest xmlns:gangway="urn:gangway:guest" {words}/></metadata>'
            )
        devices += "<tpm model='tpm-crb'><backend type='emulator' version='2.0'/></tpm>" * tpm
        connection = libvirt.open(self.uris[host])
        domain = connection.defineXML(
            f"""<domain type='qemu'><name>{name}</name><uuid>{uuid_of(name)}</uuid>
            <memory unit='MiB'>32</memory><os><type arch='x86_64' machine='pc'>hvm</type>{firmware}</os>
            <features><acpi/><tcg><tb-cache unit='MiB'>4</tb-cache></tcg></features>{more}
            <devices><memballoon model='none'/><controller type='usb' model='none'/>
            <disk type='file'><driver name='qemu' type='{form}' cache='none'/><source file='{image}'/>
              <target dev='vda' bus='virtio'/>{'<shareable/>' * (form == 'raw')}</disk>
            <serial type='file'><source path='{folder}/console' append='on'/></serial>
            {devices}</devices></domain>"""
        )
        domain.setAutostart(autostart)
        self.r["domains"][name] = dict(host=host, form=form, tpm=tpm, nvram=nvram, autostart=autostart,
                                       labels=labels or {}, writes=writes, since=now())  # fmt: skip
        connection.close()
        if start:
            assert self.act(name, host, "state", "running", ["start", name])["ok"], self.r["acts"][
                -1
            ]
        self.sync(host)
        self.r["domains"][name]["marks"] = self.marks(host, name)

    def nvram(self, host, name):
        return self.layout.host(host).libvirt / f"lib/libvirt/qemu/nvram/{name}_VARS.fd"

    def marks(self, host, name):
        """What tells its firmware variables and its TPM from any others."""
        marks, kind = {}, self.r["domains"][name]
        with contextlib.suppress(OSError):
            if kind["nvram"]:
                marks["nvram"] = hashlib.md5(self.nvram(host, name).read_bytes()).hexdigest()
        with contextlib.suppress(OSError, ValueError):
            if kind["tpm"]:
                folder = self.layout.host(host).libvirt / "lib/libvirt/swtpm" / uuid_of(name)
                state = (folder / "tpm2/tpm2-00.permall").read_bytes()
                marks["tpm"] = hashlib.md5(state[state.index(b"swtpm-localca") :][:300]).hexdigest()
        return marks

    def virsh(self, host, *words, patience=100):
        command = ["virsh", "-q", "-k0", "-c", self.uris[host], *map(str, words)]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=patience)
        except subprocess.TimeoutExpired:
            return None, "timed out"
        return done.returncode, (done.stdout + done.stderr).strip()

    def sync(self, host):
        """libvirt does not sync all that it changes. An owner who cares does."""
        with self.locks[host], contextlib.suppress(OSError):
            descriptor = os.open(self.layout.system_disk(host).data_dir, os.O_RDONLY)
            libc.syncfs(descriptor)
            os.close(descriptor)

    def act(self, name, host, what, value, words):
        act = dict(
            domain=name,
            host=host,
            what=what,
            value=value,
            verb=words[0],
            begin=now(),
            end=None,
            ok=False,
        )
        self.r["acts"].append(act)
        if words[0] == "label":
            call = self.cli("label", "vm", *words, timeout="10s")
            status, said = call["status"], call["said"]
        else:
            status, said = self.virsh(host, *words)
        act |= dict(end=now(), ok=status == 0, said=said[-300:])
        for each in (
            self.uris if words[0] == "label" else {host, value if what == "place" else host}
        ):
            self.sync(each)
        act["synced"] = now()
        return act

    def qemus(self):
        """[domain, host, pid] of each QEMU of this lab, whether or not libvirt knows of it."""
        found, mark = [], str(self.layout.guests).encode()
        for entry in os.listdir("/proc"):
            with contextlib.suppress(OSError):
                if entry.isdigit() and mark in (
                    line := Path(f"/proc/{entry}/cmdline").read_bytes()
                ):
                    if name := re.search(rb"\0guest=([^,]+),", line):
                        host = Path(f"/proc/{entry}/root/var/cache/lab-host").read_text()
                        found.append([name[1].decode(), host, int(entry)])
        return found

    def on_disk(self, host):
        root = self.layout.host(host).libvirt / "etc"
        names = {uuid_of(name): name for name in list(self.r["domains"])}

        def listed(folder):
            with contextlib.suppress(FileNotFoundError):
                return sorted(os.listdir(root / folder))
            return []

        return dict(
            defined=[each[:-4] for each in listed("qemu") if each.endswith(".xml")],
            autostart=[each[:-4] for each in listed("qemu/autostart") if each.endswith(".xml")],
            moves=[names[each] for each in listed("gangway/moves") if each in names],
        )

    def census(self):
        found = {name: {} for name in self.r["domains"]}
        first = lambda pattern, text: (re.findall(pattern, text) or [""])[0]
        patterns = dict(title="<title>(.*)</title>", tenant='tenant="([^"]*)"', iops=r"<total_iops_sec>(\d+)",
                        top=r"<source file='[^']*/(\d+)\.(?:raw|qcow2)'", note="<description>(.*)</description>")  # fmt: skip
        for host, uri in self.uris.items():
            with contextlib.suppress(libvirt.libvirtError), contextlib.closing(
                libvirt.open(uri)
            ) as connection:
                for domain in connection.listAllDomains():
                    name = domain.name()
                    config, live = domain.XMLDesc(libvirt.VIR_DOMAIN_XML_INACTIVE), domain.XMLDesc()
                    copy = dict(
                        state=STATES.get(domain.state()[0], "other"), reason=domain.state()[1]
                    )
                    copy |= dict(
                        persistent=bool(domain.isPersistent()), autostart=bool(domain.autostart())
                    )
                    copy |= {what: first(pattern, config) for what, pattern in patterns.items()}
                    copy |= {
                        "live_" + what: first(pattern, live) for what, pattern in patterns.items()
                    }
                    copy |= dict(
                        checkpoints=sorted(each.getName() for each in domain.listAllCheckpoints())
                    )
                    copy |= dict(
                        marks=self.marks(host, name), saved=bool(domain.hasManagedSaveImage())
                    )
                    if self.stock and copy["state"] != "shut off":
                        copy["disk_is_roots"] = (
                            os.stat(first(r"<source file='([^']*)'", live)).st_uid == 0
                        )
                    found.setdefault(name, {})[host] = copy
        kept = {
            host: [n for n in found if any((self.layout.host(host).libvirt / f"lib/libvirt/gangway/{uuid_of(n)}").rglob("domain.xml"))]
            for host in self.uris
        }  # fmt: skip
        return dict(
            copies=found,
            qemus=self.qemus(),
            disks={h: self.on_disk(h) for h in self.uris},
            kept=kept,
        )

    # ---- Watching

    def watch_libvirt(self, host):
        """Notes each change of a host's domains, with the last time at which it was not yet so."""
        connection, before = None, now()
        while not self.over.wait(0.12):
            began = now()
            try:
                connection = connection or libvirt.open(self.uris[host])
                flags = {"running": 16, "paused": 32, "shut off": 64}
                view = {
                    d.name(): state
                    for state, flag in flags.items()
                    for d in connection.listAllDomains(flag)
                }
                if (
                    view != self.view[host]
                ):  # three lists may miss a domain that changes between them
                    view = {
                        d.name(): STATES.get(d.state()[0], "other")
                        for d in connection.listAllDomains()
                    }
            except libvirt.libvirtError as error:
                if error.get_error_code() == libvirt.VIR_ERR_NO_DOMAIN:
                    continue
                connection = view = None
                self.revive_libvirtd(host)
            if view != self.view[host]:
                self.view[host] = view
                self.r["seen"].append(dict(host=host, after=before, at=now(), view=view))
            before = began

    def libvirtd(self, host):
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.layout.host(host).libvirt_run / "libvirtd.pid").read_text())
            if processes.is_alive(pid) and "/usr/sbin/libvirtd" in processes.arguments(pid):
                return processes.Process(pid)

    def revive_libvirtd(self, host):
        """As systemd would, if it has crashed."""
        recent = [
            f for f in self.r["faults"] if host in f["hosts"] and (f["end"] or now()) > now() - 8
        ]
        if not self.over.is_set() and not self.libvirtd(host):
            if not any(f["do"] in (*POWER, "kill-libvirtd", "term-libvirtd") for f in recent):
                self.saw("libvirtd-crashed", host=host)
                self.strike("kill-libvirtd", host)()

    def watch_kernel(self):
        """Each QEMU's life, each guest's complaints, and each host's definitions and move files."""
        sizes, births, disks, lives = {}, {}, {}, self.r["lives"]
        for turn in itertools.count():
            if self.over.wait(0.04):
                return
            for name in list(self.r["domains"]):
                for file in (self.layout.guest_log(name), self.layout.guest_console(name)):
                    with contextlib.suppress(FileNotFoundError):
                        if os.stat(file).st_size == (at := sizes.get(file, 0)):
                            continue
                        with open(file, "rb") as opened:
                            opened.seek(at)
                            news = opened.read()
                        if file.suffix == ".console":
                            if bad := re.sub(rb"[.B]", b"", news):
                                self.saw(
                                    "complaint", domain=name, said=bad[:20].decode(errors="replace")
                                )
                        else:
                            news = news[: news.rfind(b"\n") + 1]
                            for line in map(json.loads, news.splitlines()):
                                if line["event"] == "start" or line.get("loaded"):
                                    lives[str(line["monotonic_ns"])] = [
                                        line["monotonic_ns"] / 1e9,
                                        None,
                                        line["pid"],
                                    ]
                        sizes[file] = at + len(news)
            for key, life in list(lives.items()):
                if life[1] is None:
                    before, fields = now(), ["X"] * 20
                    with contextlib.suppress(OSError):
                        fields = (
                            Path(f"/proc/{life[2]}/stat").read_text().rpartition(")")[2].split()
                        )
                    if fields[0] in "ZX" or births.setdefault(key, fields[19]) != fields[19]:
                        life[1] = now()
                    elif fields[0] != "T":
                        life[0] = before
            for host in self.uris if turn % 2 else ():
                with contextlib.suppress(OSError):
                    if (
                        not self.is_off(host)
                        and (disk := self.on_disk(host)) != disks.get(host)
                        and not self.is_off(host)
                    ):
                        disks[host] = disk
                        self.r["files"].append(dict(host=host, at=now(), **disk))

    # ---- Asking

    def send(self, n, route, body, patience, tls=None, **headers):
        assert libc.setns(self.spaces[n], 0) == 0  # so a control host that is cut off is asked too
        try:
            plain = socket.socket()
        finally:
            assert libc.setns(self.home, 0) == 0
        address = self.hosts[CONTROL[n]]["address"]
        connection = http.client.HTTPConnection(address, 7443)
        try:
            plain.settimeout(patience)
            plain.connect((address, 7443))
            connection.sock = (tls or self.tls).wrap_socket(plain, server_hostname=address)
            data = None if body is None else json.dumps(body)
            connection.request(*route.split(), data, {"Content-Type": "application/json"} | headers)
            answer = connection.getresponse()
            data = answer.read()
            try:
                return answer.status, json.loads(data)
            except ValueError:
                return (
                    answer.status,
                    data.decode(errors="replace")[: None if "metrics" in route else 200],
                )
        except (OSError, http.client.HTTPException) as error:
            return None, repr(error)
        finally:
            connection.close()
            plain.close()

    def ask(self, op, route, body=None, patience=15, only=None, limit=120, **args):
        """As api.md says: after a 503 or a broken connection, again, to the next control host."""
        call = dict(
            op=op,
            route=route,
            body=body,
            args=args,
            begin=now(),
            end=None,
            status=None,
            ok=False,
            reply=None,
        )
        self.r["calls"].append(call)
        n, doubts = random.randrange(3) if only is None else only, 0
        while True:
            last = now()
            status, reply = self.send(n, route, body, patience)
            if (
                status not in (None, 307, 503)
                or only is not None
                or now() > call["begin"] + limit
                or self.over.is_set()
            ):
                break
            doubts += status != 307
            n = (n + 1) % 3
            time.sleep(0.1 * (status != 307))
        end, wrong = now(), self.schema.errors(route, reply) if status == 200 else []
        call |= dict(
            end=end,
            last=last,
            via=CONTROL[n],
            status=status,
            ok=status == 200,
            reply=slim(reply),
            doubts=doubts,
            schema=wrong,
        )
        return call

    def cli(self, op, *words, patience=300, timeout="90s", started=lambda child: None, **args):
        words = list(map(str, words))
        call = dict(
            op=op,
            words=words,
            args=args,
            via="cli",
            begin=now(),
            end=None,
            status=None,
            ok=False,
            reply=None,
        )
        self.r["calls"].append(call)
        command = [*random.choice(self.commands), "--timeout", timeout, *words, "--json"]
        with tempfile.TemporaryFile("w+", dir=self.folder) as out, tempfile.TemporaryFile(
            "w+", dir=self.folder
        ) as err:
            child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=err)
            self.children.add(child)
            started(child)
            (
                timer := threading.Timer(patience, lambda: (call.update(hung=True), child.kill()))
            ).daemon = True
            timer.start()
            status, end, reply = child.wait(), now(), None
            timer.cancel()
            self.children.discard(child)
            out.seek(0), err.seek(0)
            with contextlib.suppress(ValueError):
                reply = json.loads(out.read())
            call |= dict(
                end=end,
                status=status,
                ok=status in (0, 3),
                reply=slim(reply),
                said=err.read()[-600:],
            )
        return call

    def status(self, limit=20):
        call = self.ask("status", "GET /v1/status", patience=4, limit=limit)
        return call["reply"] if call["ok"] else None

    def vms(self, limit=20):
        call = self.ask("vms", "GET /v1/vms", patience=4, limit=limit)
        return call["reply"]["vms"] if call["ok"] else []

    def is_healthy(self, hosts=True):
        status = self.status(3)
        if not status or status["unconfirmed"] or len(status["store"]) != 3:
            return False
        racks = all(h["live"] for h in status["hosts"]) and all(
            r["reachable"] for r in status["racks"]
        )
        return all(m["healthy"] and not m["learner"] for m in status["store"]) and (
            racks or not hosts
        )

    # ---- Striking

    def is_off(self, host):
        return any(
            f["end"] is None and f["do"] in POWER and host in f["hosts"]
            for f in self.r["faults"][-60:]
        )

    def note_fault(self, do, hosts, undo=lambda: None, **more):
        """Returns the function that mends it, which is safe to repeat."""
        self.r["faults"].append(
            fault := dict(do=do, hosts=hosts, begin=now(), struck=now(), end=None, **more)
        )
        lock = threading.Lock()

        def mend():
            with lock:
                if fault["end"] is None:
                    fault["mending"] = now()
                    undo()
                    fault["end"] = now()

        mend.fault = fault
        self.mends.append(mend)
        return mend

    def strike(self, do, target, limit=None, **more):
        """A fault of the lab, at a host, a rack or "everything". Nobody confirms a loss of power."""
        hosts = self.hosts_in(target)
        with contextlib.ExitStack() as stack:
            for host in sorted(hosts) if do in (*POWER, "kill-libvirtd") else ():
                stack.enter_context(self.locks[host])  # not in an owner's own migration
            undo = lambda: persistent._ask(self.layout, "undo", do=do, target=target)
            if any(
                f["end"] is None and f["do"] == do and set(f["hosts"]) & set(hosts)
                for f in self.r["faults"]
            ):
                return None  # the lab would undo both at once
            mend = self.note_fault(do, hosts, undo, **more)
            try:
                persistent._ask(
                    self.layout,
                    "strike",
                    do=do,
                    target=target,
                    lasts=None,
                    wait=0,
                    limit=limit,
                    confirm=False,
                )
            except LabError as error:
                mend.fault["missed"] = str(error)
            mend.fault["struck"] = now()
        return mend

    def signal(self, do, host, pid, number, **more):
        pid = processes.Process(pid)
        go_on = (
            lambda: number == signal.SIGSTOP
            and not self.is_off(host)
            and processes.send([pid], signal.SIGCONT)
        )
        with self.locks[host]:
            mend = self.note_fault(do, [host], go_on, pid=int(pid), **more)
            processes.send([pid], number)
        return mend

    def terminate(self, host, kill):
        """An orderly stop of that host's gangwayd or libvirtd. The fault `kill` then keeps it down."""
        pid = self.libvirtd(host) if kill == "kill-libvirtd" else self.lab.hosts()[host]["pid"]
        if pid and processes.is_alive(pid := processes.Process(pid)):
            mend = self.signal(kill.replace("kill", "term"), host, pid, signal.SIGTERM)
            self.soon(3, lambda: not processes.is_alive(pid), 0.02)
            down = self.strike(kill, host)
            mend()
            return down

    def fill_system_disk(self, host):
        filler = self.layout.system_disk(host).data_dir / "filler"

        def free():
            with self.locks[host]:
                filler.unlink(missing_ok=True)
                self.sync(host)

        with self.locks[host]:
            mend = self.note_fault("system-disk-full", [host], free)
            with contextlib.suppress(OSError), open(filler, "ab") as file:
                for step in (1 << 30, 1 << 24, 1 << 18, 1 << 12):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
        return mend

    def hang_disk(self, host):
        """The disk of its `data_dir` takes no writes, and gives no error. No loss of power strikes meanwhile."""
        self.locks[host].acquire()
        descriptor = os.open(folder := self.layout.host(host).data_dir, os.O_RDONLY)
        try:
            if folder.is_mount() and not any(
                f["end"] is None and host in f["hosts"]
                for f in self.r["faults"]
                if f["do"] != "held"
            ):
                mend = self.note_fault(
                    "hung-disk", [host], lambda: fcntl.ioctl(descriptor, THAW, 0)
                )
                fcntl.ioctl(descriptor, FREEZE, 0)
                time.sleep(random.uniform(1, 12))
                mend()
        finally:
            os.close(descriptor)
            self.locks[host].release()

    def sever(self, ones, others):
        table = f"ip sever{next(self.numbers)}"
        one, other = (
            "{ " + ", ".join(self.hosts[h]["address"] for h in each) + " }"
            for each in (ones, others)
        )
        drops = f"ip saddr {one} ip daddr {other} drop; ip saddr {other} ip daddr {one} drop;"

        def nft(script):
            for space in {self.hosts[host]["netns"] for host in ones + others}:
                subprocess.run(
                    ["ip", "netns", "exec", space, "nft", "-f", "-"],
                    input=script,
                    text=True,
                    check=True,
                )

        mend = self.note_fault(
            "severed", ones + others, lambda: nft(f"delete table {table}"), ones=ones
        )
        nft(f"table {table} {{ chain arriving {{ type filter hook input priority 0; {drops} }}; }}")
        return mend

    def mend_all(self):
        while self.mends:
            self.mends.pop()()

    # ---- The record

    def save(self, file):
        layout, r = self.layout, self.r
        r["end"], r["lab"] = now(), read_lines(layout.events)
        r["logs"] = {name: read_lines(layout.guest_log(name)) for name in r["domains"]}
        r["side"] = {name: read_lines(layout.guest_side_log(name)) for name in r["domains"]}
        keys, log = (
            "at hook domain move drain source destination outcome host".split(),
            self.folder / "hooks.log",
        )
        r["hooks"] = [
            dict(zip(keys, line.split()))
            for line in (log.read_text() if log.exists() else "").splitlines()
        ]
        for hook in r["hooks"]:
            hook["at"] = float(hook["at"]) - r["unix"]
        r["batches"] = sorted(
            (dict(at=b.ns / 1e9, host=host, gang=b.gang, tenant=b.tenant, kept=b.kept, synced=b.synced,
                  bytes=b.wire_bytes, names=b.names.hex())
             for host in self.uris for b in arrivals.read(layout.host(host).arrivals, host)),
            key=lambda batch: batch["at"],
        )  # fmt: skip
        # For each uplink and tenth of a second: the most bytes that certainly crossed in a second that begins then.
        uplinks = json.loads(layout.description.read_text())["uplinks"]
        names = [f"{uplink['rack']} {way}" for uplink in uplinks for way in ("out", "in")]
        width, data = 1 + 2 * len(names), layout.uplink_samples.read_bytes()
        rows, r["uplinks"] = array.array("q", data[: len(data) // (8 * width) * 8 * width]), {}
        for index, name in enumerate(names):
            before, count, after = (rows[2 * index + k :: width] for k in range(3))
            worst = collections.Counter()
            for first, begin in enumerate(before):
                if (last := bisect.bisect_right(after, begin + 10**9) - 1) > first:
                    worst[begin // 10**8] = max(
                        worst[begin // 10**8], count[last] - count[first]
                    )
            r["uplinks"][name] = [
                [tenth / 10, sent] for tenth, sent in worst.items() if sent > 60_000
            ]
        with gzip.open(file, "wt", compresslevel=1) as out:
            out.write(json.dumps(r, default=str))
        (logs := Path(file).with_suffix(".logs")).mkdir(exist_ok=True)
        for host in self.hosts:
            for log, name in (
                (layout.host(host).log, host),
                (layout.host(host).libvirtd_log, f"{host}.libvirtd"),
            ):
                if log.exists():
                    shutil.copy(log, logs / name)
