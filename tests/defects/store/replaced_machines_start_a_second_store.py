"""Two of three control hosts are off, abandoned, and replaced at other addresses, as docs/store.md says.
Later both old machines are switched on again, and the survivor comes back on an empty disk.
The old machines must not serve a second store. With `control` the survivor keeps its disk and runs on.
"""
import shutil
import tomllib

from gangway_lab import tables
from ops import CONTROL, Site, WITH_TRIGGER, judge, tail, within


def keep_old(site, name):
    old = site.folder / f"old-{name}"
    old.mkdir()
    (site.folder / name).rename(old / "data")
    config = tomllib.loads((site.folder / f"{name}.toml").read_text())
    (old / "boot").write_text("abc\n")
    config |= {"data_dir": old / "data", "boot_id_file": old / "boot"}
    for key in ("certificate", "key"):
        config["tls"][key] = shutil.copy(config["tls"][key], old)
    (old / "control.toml").write_text(tables.dumps(config))
    return old / "control.toml"


def case():
    with Site() as site:
        for name in CONTROL:
            site.start(name, CONTROL)
        assert within(60, lambda: site.is_whole(CONTROL))
        assert within(
            120, lambda: all((site.folder / n / "store/etcd/history").exists() for n in CONTROL)
        )
        for name in CONTROL:
            site.stop(name)
        lost, old_ip = CONTROL[:2], site.ip["control-1"]
        olds = {name: keep_old(site, name) for name in lost}
        for name in lost:
            site.ip[name] = f"{site.net}.3{name[-1]}"
        for name in CONTROL:
            site.start(name, CONTROL, False, "--abandon", lost[0], "--abandon", lost[1])
        assert within(90, lambda: site.is_whole(CONTROL))
        for name, config in olds.items():
            site._spawn(name, f"old-{name}", "store", "--config", config)
        put = (
            lambda value: site.etcdctl("control-1", "--command-timeout=1s", "put", "/x", value)
            == "OK"
        )

        def old_writes():
            new_ip, site.ip["control-1"] = site.ip["control-1"], old_ip
            try:
                return put("old")
            finally:
                site.ip["control-1"] = new_ip

        assert not within(4, old_writes)
        if WITH_TRIGGER:
            site.stop("control-3")
            shutil.rmtree(site.folder / "control-3")
            site.start("control-3", CONTROL, True)
        both = within(25, lambda: old_writes() and put("new"))
        print("the new store:", site.members())
        tail(site.folder / "old-control-1.log", 4)
        return bool(both), "two stores accept writes" if both else "the old machines serve nothing"


judge(case)
