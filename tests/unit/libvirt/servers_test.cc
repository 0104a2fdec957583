#include "libvirt/storage/servers.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "libvirt/checks/same_servers.h"
#include "libvirt/connection/xml.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

TEST(Servers, AreReadFromEachFormOfCephsConfiguration) {
  EXPECT_THAT(marks_of_ceph_config("[global]\r\n\tfsid = AB-12 ; ours\r\n"
                                   "mon host = [v2:10.0.0.1:3300/0,v1:10.0.0.1:6789/0] 10.0.0.2\r\n"
                                   "# mon_host = 10.0.0.9\n"
                                   "mon_host=\"[v2:[fd00::3]:3300]\"\n"
                                   "[mon.d]\nmon_addr = 10.0.0.4:6789"),
              testing::ElementsAre("10.0.0.1", "10.0.0.2", "10.0.0.4", "ab-12", "fd00::3"));
}

TEST(Servers, AreTheOwnHostOnlyIfAllAre) {
  const auto is_own = [](const char* hosts) {
    return is_served_by_own_host(
        parse_xml(fmt::format("<source>{}</source>", hosts)).first_child());
  };
  EXPECT_TRUE(is_own("<host name='0:0:0:0:0:0:0:1'/>"));
  EXPECT_TRUE(is_own("<host socket='/run/nbd'/>"));
  EXPECT_FALSE(is_own("<host name='127.0.0.1'/><host name='203.0.113.1'/>"));
  EXPECT_FALSE(is_own(""));
}

TEST(Servers, OnItsOwnHostKeepADomainThere) {
  const auto obstacle = [](const std::string& disk) {
    return why_server_stays(
        parse_xml("<domain><devices>" + disk + "</devices></domain>").first_child());
  };
  const auto served_by = [&](const std::string& host) {
    return obstacle("<disk type='network'><source><host name='" + host + "'/></source></disk>");
  };
  for (const char* host : {"localhost", "127.0.1.1", "::1"})
    EXPECT_THAT(served_by(host), testing::HasSubstr("its own host"));
  EXPECT_THAT(obstacle("<disk type='vhostuser'/>"), testing::HasSubstr("its own host"));
  EXPECT_EQ(served_by("203.0.113.1"), "");
}

TEST(Servers, OfAnotherClusterAreRefused) {
  const Scratch scratch;
  const Path file = scratch / "ceph.conf";
  replace_file(file, "mon_host = 10.0.0.1 10.0.0.2");
  const pugi::xml_document xml = parse_xml(fmt::format(
      "<domain><devices><disk><source protocol='rbd'><config file='{}'/></source></disk></devices>"
      "</domain>",
      file.string()));
  const std::set<std::string> needs = server_needs_of(xml.first_child());
  ASSERT_EQ(needs.size(), 1);
  const Allowed allowed(std::vector{file.string()});
  replace_file(file, "mon_host = 10.0.0.3 10.0.0.2");
  EXPECT_EQ(why_server_differs(*needs.begin(), allowed), "");
  replace_file(file, "mon_host = 10.0.0.3");
  EXPECT_THAT(why_server_differs(*needs.begin(), allowed), testing::HasSubstr("another server"));
}

}  // namespace
}  // namespace gangway::libvirt
