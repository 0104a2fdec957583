#include "daemon/config.h"

#include <absl/strings/str_replace.h>

#include "ca/authority.h"
#include "daemon/check.h"
#include "net/network.h"
#include "support/scratch.h"

namespace gangway::daemon {
namespace {

constexpr char kHost[] = R"(name = "h1"
rack = "r1"
address = "10.1.0.1:7420"
control_hosts = ["10.0.0.1:7420"]
memory = "1GiB"
data_dir = "data"
run_dir = "/run/gangway"
[tls]
authority = "pki/ca.pem"
certificate = "pki/h1.pem"
key = "pki/h1.key"
)";

constexpr char kControl[] = R"(name = "c1"
address = "10.0.0.1:7420"
data_dir = "data"
tls = { authority = "pki/ca.pem", certificate = "pki/c1.pem", key = "pki/c1.key" }
control = { api = "10.0.0.1:7443", default_cap = "25Gbps" }
store.members = { c1 = "10.0.0.1:7379" }
)";

class ConfigTest : public testing::Test {
 protected:
  ConfigTest() {
    const auto authority = ca::Authority::create(scratch_ / "pki");
    authority.issue({"h1", net::Identity::Role::kHost, "r1"});
    authority.issue({"c1", net::Identity::Role::kControl});
  }
  Config read(const std::string& text) { return read_config(scratch_.write("d.toml", text)); }
  void expect_refused(const char* text, const char* from, const char* to, const char* complaint) {
    const std::string spoiled = absl::StrReplaceAll(text, {{from, to}});
    EXPECT_THAT([&] { read(spoiled); }, Fails(Error::kInvalid, complaint));
  }

  Scratch scratch_;
};

TEST_F(ConfigTest, ACheckFindsACertificateThatPeersWouldRefuse) {
  const ca::Authority authority(scratch_ / "pki");
  const net::Identity holder{"c1", net::Identity::Role::kControl};
  const auto check = [&](const char* from, const char* to) {
    return [=, this] {
      const Config config = read(absl::StrReplaceAll(kControl, {{from, to}}));
      check_references(scratch_ / "d.toml", config);
    };
  };
  authority.issue(holder, {"10.0.0.1", "c1.example", "fd00::1"});
  for (const char* address : {"10.0.0.1:7379", "c1.example:7379", "[fd00::1]:7379"})
    EXPECT_NO_THROW(check("10.0.0.1:7379", address)()) << address;
  for (const char* address : {"10.0.0.2:7379", "c1:7379"})
    EXPECT_THAT(check("10.0.0.1:7379", address), Fails(Error::kInvalid, "is not for"));
  ca::Authority::create(scratch_ / "other");
  EXPECT_THAT(check("pki/ca.pem", "other/ca.pem"), Fails(Error::kInvalid, "not valid under"));
  authority.revoke("c1");
  EXPECT_THAT(check("key =", "revoked = \"pki/revoked.pem\", key ="),
              Fails(Error::kInvalid, "was revoked"));
}

TEST_F(ConfigTest, AHostsCertificateMustNameARack) {
  const std::string command = fmt::format(
      "cd {} && openssl req -x509 -config /dev/null -subj /OU=host/CN=h1 -key h1.key -CA ca.pem "
      "-CAkey ca.key -out h1.pem",
      (scratch_ / "pki").string());
  ASSERT_EQ(std::system(command.c_str()), 0);
  expect_refused(kHost, "rack = \"r1\"", "", "names no rack");
}

// Bad input would tell systemd not to start the daemon again. The resolver rejects this name
// itself.
TEST(ParseAddress, AFailedLookupIsNoBadInput) {
  EXPECT_THAT([] { net::parse_address("no..name:7420"); }, Fails(Error::kUnknown, "looking up"));
}

TEST_F(ConfigTest, ACheckFindsSettingsThatNameNothing) {
  const std::string good = std::string(kHost) + R"toml([guests]
libvirt_uri = "qemu:///system"
allow = ["/dev/guests", "devices/disk[network]", "source/host", "disk/auth", "auth/secret[ceph]",
         "gl/@rendernode", "domain/qemu:commandline", "qemu:commandline/qemu:arg", "name/text()",
         "interface/script", "devices/interface[user]", "replace-definitions"]
[hooks]
before_move = ["sh", "-c", "true"]
after_move = ["/bin/true"]
)toml";
  const auto check = [&](const char* from, const char* to) {
    const Config config = read(absl::StrReplaceAll(good, {{from, to}}));
    check_references(scratch_ / "d.toml", config);
  };
  check("qemu:///system", "qemu+unix:///system?socket=/run/other");
  for (const auto& each : {std::array{"qemu:///", "qemu://", "three slashes"},
                           {"[network]", "[netwrok]", "no type \"netwrok\""},
                           {"source/host", "sorce/host", "no element \"sorce\""},
                           {"@rendernode", "@render", "no attribute"},
                           {"replace-definitions", "replace_definitions", "is not an absolute"},
                           {"/bin/true", "/bin/no-such-hook", "no executable file"},
                           {"\"sh\"", "\"no-such-hook\"", "in PATH"}}) {
    EXPECT_THAT([&] { check(each[0], each[1]); }, Fails(Error::kInvalid, each[2]));
  }
}

TEST_F(ConfigTest, ReadsBothKindsOfHost) {
  const Config host = read(kHost);
  EXPECT_EQ(host.data_dir, scratch_ / "data");
  EXPECT_FALSE(host.boot_id.empty());
  EXPECT_EQ(std::get<GuestHostConfig>(host.role).memory_bytes, kGiB);
  EXPECT_EQ(std::get<ControlHostConfig>(read(kControl).role).coordinator.default_cap, 25e9);
}

TEST_F(ConfigTest, OneFileServesAllHosts) {
  const Config host = read(absl::StrReplaceAll(
      kHost, {{"name =", "#"}, {"rack =", "#"}, {"10.1.0.1", "127.0.0.0/30"}, {"1GiB", "50 %"}}));
  const std::string not_yet = absl::StrReplaceAll(kHost, {{"10.1.0.1", "198.51.100.0/24"}});
  EXPECT_THAT([&] { read(not_yet); },
              Fails(Error::kFailed, "d.toml:3: address: this host must have one"));
  expect_refused(kHost, "10.1.0.1", "10.0.0.0/33", "d.toml:3: address: is not a subnet");
  EXPECT_EQ(host.name, "h1");
  EXPECT_EQ(host.address, "127.0.0.1:7420");
  EXPECT_EQ(std::get<GuestHostConfig>(host.role).rack, "r1");
  EXPECT_EQ(std::get<GuestHostConfig>(host.role).memory_bytes,
            sysconf(_SC_PHYS_PAGES) * kPageSize / 2);
  for (const char* share : {"0%", "101%", "nan%", "%"})
    expect_refused(kHost, "1GiB", share, "d.toml:5: memory: a share must be");
}

TEST_F(ConfigTest, ReadsIpv6AddressesAndSubnets) {
  const auto own = [&](const char* given) {
    return read(absl::StrReplaceAll(kHost, {{"10.1.0.1", given}})).address;
  };
  EXPECT_EQ(own("[FD00:0::0001]"), "[fd00::1]:7420");
  EXPECT_EQ(own("[::/126]"), "[::1]:7420");
  expect_refused(kHost, "10.1.0.1", "fd00::1", "or [fd00::1]:7420 for IPv6");
  expect_refused(kHost, "10.1.0.1", "[fd00::g]", "is not an address");
  expect_refused(kHost, "10.1.0.1", "[fe80::1%lo]", "is link-local");
  expect_refused(kHost, "10.1.0.1", "[0::0]", "must be one that other hosts can reach");
  expect_refused(kHost, "10.1.0.1", "[fd00::/129]", "is not a subnet");
}

TEST_F(ConfigTest, EachMistakeNamesTheFileTheLineAndTheKey) {
  expect_refused(kHost, "memory =", "memroy =", "d.toml:5: memroy: unknown key");
  expect_refused(kHost, "\"1GiB\"", "1", "d.toml:5: memory: must be a size");
  expect_refused(kHost, "1GiB", "1Gb", "d.toml:5: memory: \"1Gb\" is not a size");
  expect_refused(kHost, "1GiB", "0GiB", "d.toml:5: memory: must be at least");
  expect_refused(kHost, "key =", "# key =", "d.toml:8: tls.key: missing");
  expect_refused(kHost, "0.0.1:7420", "0.0.1", "d.toml:4: control_hosts:");
  expect_refused(kHost, "\"r1\"", "\"r1", "d.toml:2: ");
  expect_refused(kHost, "[tls]", "log.arrivals = \"data/a\"\n[tls]",
                 "d.toml:8: log.arrivals: holds");
  expect_refused(kControl, "25Gbps", "0Gbps", "d.toml:5: control.default_cap: must be at least");
  expect_refused(kControl, "{ c1 =", "{ c2 =", "d.toml:6: store.members: must include");
}

TEST_F(ConfigTest, TheDaemonsMemoryMustSufficeForItsGuestsPages) {
  EXPECT_EQ(read(std::string("daemon_memory = \"112MiB\"\n") + kHost).daemon_memory, 112 * kMiB);
  expect_refused(kHost, "data_dir", "daemon_memory = \"111MiB\"\ndata_dir",
                 "d.toml:6: daemon_memory: must be at least 112MiB");
  expect_refused(kHost, "\"1GiB\"", "\"8GiB\"\ndaemon_memory = \"336MiB\"",
                 "daemon_memory: must be at least 470MiB");
}

TEST_F(ConfigTest, ARemovedSettingSaysWhatToDoInstead) {
  expect_refused(
      kControl, "api =", "power_probe = [\"true\"], api =",
      "control.power_probe: has been removed; delete that line, and have your fencing run");
  expect_refused(kControl, "api =", "restart_domains = false, api =",
                 "control.restart_domains: has been removed");
}

TEST_F(ConfigTest, TheCertificateMustBeThisHosts) {
  expect_refused(kHost, "\"r1\"", "\"r2\"", "d.toml:2: rack: the certificate says r1");
  expect_refused(kHost, "\"h1\"", "\"h2\"", "d.toml:1: name: the certificate says h1");
  expect_refused(kHost, "pki/h1", "pki/c1", "tls.certificate: has the role control");
  expect_refused(kHost, "h1.key", "c1.key", "c1.key");
}

TEST(Log, FindsIdsInAMessage) {
  EXPECT_EQ(ids_in("aborted drain=d-1 move=00ff (guest=web-1): size=3"),
            Json({{"drain", "d-1"}, {"move", "00ff"}, {"guest", "web-1"}}));
}

}  // namespace
}  // namespace gangway::daemon
