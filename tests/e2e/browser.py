"""Headless Chromium on the coordinator's web page."""

import contextlib
import http.server
import os
import shutil
import tempfile
import threading

from https import Api, issue
from selenium import webdriver
from selenium.webdriver.chrome.service import Service


def _proxy(lab, viewer):
    """Chromium takes client certificates only from the desktop's store, so this shows it instead."""

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def setup(self):
            super().setup()
            self.api = Api(lab, viewer)

        def do_GET(self):
            reply = self.api.send(f"GET {self.path}", **self.headers)
            self.send_response_only(reply.status)
            for header in reply.getheaders():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(reply.body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


@contextlib.contextmanager
def open_page(lab):
    """As a viewer."""
    proxy = _proxy(lab, issue(lab, "viewer", "browser"))
    options = webdriver.ChromeOptions()
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    for flag in ("headless", "no-sandbox", "disable-dev-shm-usage", "window-size=1400,1200"):
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as home:
        # Chromium leaves files in both places.
        environment = os.environ | {"HOME": home, "TMPDIR": home}
        service = Service(shutil.which("chromedriver"), env=environment)
        with webdriver.Chrome(service=service, options=options) as page:
            page.get(f"http://127.0.0.1:{proxy.server_port}/")
            yield page
    proxy.shutdown()
