"""The links of the manual, in the source and as the package installs it."""

import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).parents[2]


def prose(page):
    return re.sub(r"(?ms)^\s*```.*?^\s*```", "", page.read_text())


def anchors(page):
    headings = (re.sub(r"\]\(.*?\)", "", each) for each in re.findall(r"(?m)^#+ (.*)", prose(page)))
    return {re.sub(r"[^\w\- ]", "", each.lower().strip()).replace(" ", "-") for each in headings}


def broken_links(pages):
    for page in pages:
        for link in re.findall(r"\]\(([^):\s]+)\)", prose(page)):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or anchor and anchor not in anchors(target):
                yield f"{page.name}: {link}"


def test_the_links_of_the_manual_work():
    assert list(broken_links([*ROOT.glob("*.md"), *ROOT.glob("docs/*.md")])) == []


def test_the_links_of_the_packages_documents_work(tmp_path):
    subprocess.run([ROOT / "packaging/make-documents", tmp_path / "gangway"], check=True)
    pages = list(tmp_path.glob("gangway/*.md"))
    assert {"CHANGELOG.md", "operations.md"} <= {page.name for page in pages}
    assert list(broken_links(pages)) == []
