"""The acceptance of a restored store, as docs/store.md gives it."""

from harness import wait_for


def accept_until_followed(site, hosts):
    """A host whose mark is no later than the backup follows without a dispute."""

    def all_follow():
        if (status := site.status()).get("disputes"):
            return site.accept()
        return {each["name"] for each in status.get("hosts", []) if each["live"]} >= set(hosts)

    wait_for(site.disputing)
    wait_for(all_follow)
