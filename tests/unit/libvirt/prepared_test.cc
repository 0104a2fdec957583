#include "libvirt/checks/prepared.h"

#include "libvirt/checks/foreign_xml.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/description.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

TEST(Prepared, AnArrivalMayUseOnlyWhatWasPreparedForIt) {
  Preparations preparations;
  auto kept = preparations.add("u", {{"tap-own"}, {"/dev/own"}, {"/nova/_base"}});
  const auto neighbours = preparations.add("v", {{"tap-other"}, {"/dev/other"}});
  const auto check = [&](const std::string& device) {
    return [&, device] {
      const Allowed allowed = preparations.added_to({}, "u").allow;
      checked_xml(nullptr, "<domain><uuid>u</uuid><devices>" + device + "</devices></domain>", "u",
                  allowed);
    };
  };
  const auto port = [&](const std::string& type, const std::string& inside) {
    return check("<interface type='" + type + "'>" + inside + "</interface>");
  };
  const auto disk = [&](const std::string& path, const std::string& more = "") {
    return check("<disk type='block'><source dev='" + path + "'/>" + more + "</disk>");
  };
  const std::string own = "<target dev='tap-own'/>", other = "<target dev='tap-other'/>";
  EXPECT_NO_THROW(port("ethernet", own)());
  EXPECT_THAT(port("ethernet", other + own), Fails(Error::kCorrupt, "none of its ports"));
  EXPECT_THAT(port("bridge", other), Fails(Error::kCorrupt, "none of its ports"));
  EXPECT_THAT(port("ethernet", ""), Fails(Error::kCorrupt, "interface[ethernet]"));
  EXPECT_THAT(port("ethernet", own + "<script path='sh'/>"), Fails(Error::kCorrupt, "script"));
  EXPECT_NO_THROW(disk("/dev/own")());
  EXPECT_NO_THROW(disk("/nova/_base/a", "<readonly/>")());
  EXPECT_THAT(disk("/nova/_base/a"), Fails(Error::kCorrupt, "does not let it write"));
  EXPECT_THAT(disk("/dev/other"), Fails(Error::kCorrupt, "does not let it write"));
  kept.reset();
  EXPECT_THROW(disk("/dev/own")(), Error);
}

TEST(Prepared, NovasProjectIsTheTenantAndALabelKeepsGangwayAway) {
  const auto read = [](const std::string& label) {
    const pugi::xml_document xml = parse_xml(
        "<domain><metadata><n:instance xmlns:n='http://openstack.org/xmlns/libvirt/nova/1.1'>"
        "<n:owner><n:user uuid='1'/><n:project uuid='43fb'>admin</n:project></n:owner>"
        "</n:instance>" +
        label + "</metadata></domain>");
    return read_definition(xml.first_child());
  };
  EXPECT_EQ(read("").tenant(), "43fb");
  EXPECT_EQ(read("<guest xmlns='urn:gangway:guest' manager='nobody'/>").libvirt().manager(),
            "nobody");
}

}  // namespace
}  // namespace gangway::libvirt
