// The daemon's configuration, and files of guests' definitions.
#include "ca/authority.h"
#include "cli/vm_file.h"
#include "daemon/config.h"
#include "fuzz/fuzzer.h"

namespace gangway::fuzz {

std::vector<std::string> seeds() {
  const auto authority = ca::Authority::create(scratch() / "pki");
  authority.issue({"h1", net::Identity::Role::kHost, "r1"});
  authority.issue({"c1", net::Identity::Role::kControl});
  return {R"(name = "h1"
rack = "r1"
address = "10.1.0.1:7420"
control_hosts = ["10.0.0.1:7420"]
memory = "1.5GiB"
data_dir = "data"
run_dir = "run"
failure_timeout = "300ms"
tls = { authority = "pki/ca.pem", certificate = "pki/h1.pem", key = "pki/h1.key" }
guests = { emulated_program = "guest" }
log = { level = "info", arrivals = "arrivals" }
)",
          R"(name = "c1"
address = "10.0.0.1:7420"
data_dir = "data"
tls = { authority = "pki/ca.pem", certificate = "pki/c1.pem", key = "pki/c1.key" }
control = { api = "10.0.0.1:7443", default_cap = "2.5Gbps", copies = 2 }
store.members = { c1 = "10.0.0.1:7379" }
)",
          R"([[vm]]
name = "web-0001"
rack = "r1"
memory = "256MiB"
tenant = "acme"
isolated = true
emulated = { arguments = ["--spec", "spec.json"] }
)"};
}

void try_input(Bytes input) {
  const Path file = scratch().write("input.toml", as_text(input));
  try {
    daemon::read_config(file);
  } catch (const Error&) {
    cli::read_definitions(file);
  }
}

}  // namespace gangway::fuzz
