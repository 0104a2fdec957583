#include <gmock/gmock.h>

#include "libvirt/inventory/description.h"
#include "libvirt/storage/identity.h"
#include "support/scratch.h"

namespace gangway::libvirt {
namespace {

using testing::HasSubstr;

pugi::xml_document domain_with(const std::string& elements) {
  return parse_xml("<domain><name>a &amp; b</name><uuid>u</uuid><memory unit='KiB'>2048</memory>" +
                   elements + "</domain>");
}
proto::GuestDefinition read(const std::string& elements) {
  return read_definition(domain_with(elements).first_child());
}
std::string labels(const std::string& attributes) {
  return "<metadata><x:guest xmlns:x='urn:gangway:guest' " + attributes + "/></metadata>";
}

TEST(Description, KeepsTheOwnersTextAndNoOtherComment) {
  const std::string own =
      "<title> </title><description>a&#13;\nb</description>"
      "<metadata><a><!-- do not resize --><?pi x?><b> </b></a></metadata>";
  EXPECT_THAT(print_xml(domain_with(own + "<os><!-- cut --></os>").first_child()),
              testing::EndsWith(own + "<os/></domain>"));
}

TEST(Description, KeepsBlankTextsThatTheGuestSees) {
  const std::string own =
      "<sysinfo><system><entry>a</entry><entry/><entry> </entry></system></sysinfo>"
      "<devices><disk><serial>  </serial></disk></devices>";
  EXPECT_THAT(print_xml(domain_with(own + "<os> </os>").first_child()),
              testing::EndsWith(own + "<os/></domain>"));
}

TEST(Description, HasTheNameSizeAndLabels) {
  const auto guest = read(labels("tenant='t' isolated='true' group='g'"));
  EXPECT_EQ(guest.libvirt().name(), "a & b");
  EXPECT_EQ(guest.memory_bytes(), 2 << 20);
  EXPECT_EQ(guest.tenant() + guest.group(), "tg");
  EXPECT_TRUE(guest.isolated());
  EXPECT_EQ(guest.libvirt().obstacle() + guest.libvirt().manager(), "");
  EXPECT_FALSE(read("<metadata><x:guest xmlns:x='other' isolated='true'/></metadata>").isolated());
}

TEST(Description, LeavesOutTheMemoryThatIsNeitherPluggedNorRequested) {
  const auto with = [](const char* model, const char* state) {
    return read(fmt::format(
        "<devices><memory model='{}'><target><size>1024</size>{}</target></memory></devices>",
        model, state));
  };
  EXPECT_EQ(with("virtio-mem", "<requested>0</requested>").memory_bytes(), 1024 << 10);
  EXPECT_EQ(with("virtio-mem", "<requested>256</requested><current>0</current>").memory_bytes(),
            1280 << 10);
  const auto shrinking = with("virtio-mem", "<requested>0</requested><current>768</current>");
  EXPECT_EQ(shrinking.memory_bytes(), 1792 << 10);
  EXPECT_EQ(shrinking.libvirt().unplugged_bytes(), 256 << 10);
  EXPECT_EQ(with("dimm", "").memory_bytes(), 2048 << 10);
}

TEST(Description, WrongLabelsIsolateTheDomain) {
  for (const char* wrong : {"isolated='true'", "tenant='t' isolated='yes'", "group='a b'"}) {
    const auto guest = read(labels(wrong));
    EXPECT_TRUE(guest.isolated());
    EXPECT_EQ(guest.tenant(), "u");
    EXPECT_THAT(guest.libvirt().obstacle(), HasSubstr("metadata"));
  }
}

TEST(Description, AWrongTenantOrIsolationLeavesTheGroup) {
  for (const char* wrong : {"group='g' isolated='yes'", "group='g' tenant='a b'"})
    EXPECT_EQ(read(labels(wrong)).group(), "g");
  EXPECT_EQ(read(labels("group='a b'")).group(), "");
}

TEST(Description, AnUnknownLabelIsNamedAndLeavesTheGroup) {
  const auto guest = read(labels("group='g' note='x'"));
  EXPECT_EQ(guest.group(), "g");
  EXPECT_THAT(guest.libvirt().obstacle(), HasSubstr("`note`"));
}

TEST(Description, RelabellingKeepsWhatItDoesNotName) {
  proto::LabelDomain change;
  change.set_group("");
  change.set_isolated(true);
  const auto domain = domain_with(labels("tenant='t' group='g' manager='m'"));
  EXPECT_EQ(relabelled(domain.first_child(), change),
            R"(<guest tenant="t" isolated="true" manager="m"/>)");
}

TEST(Description, NamesTheManager) {
  const auto manager = [](const std::string& element) {
    return read("<metadata>" + element + "</metadata>").libvirt().manager();
  };
  EXPECT_EQ(manager("<nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'/>"),
            "OpenStack Nova");
  EXPECT_EQ(manager("<kubevirt xmlns='http://kubevirt.io'><uid/></kubevirt>"), "KubeVirt");
  EXPECT_EQ(manager("<ovirt-vm:vm xmlns:ovirt-vm='http://ovirt.org/vm/1.0'/>"), "oVirt");
  EXPECT_EQ(read(labels("manager='Pacemaker'")).libvirt().manager(), "Pacemaker");
}

TEST(Description, NamesWhatNoMoveCanCarry) {
  const auto obstacle = [](const std::string& more) { return read(more).libvirt().obstacle(); };
  EXPECT_THAT(obstacle("<devices><hostdev type='pci'/></devices>"), HasSubstr("passed through"));
  EXPECT_THAT(obstacle("<devices><interface type='hostdev'/></devices>"), HasSubstr("network"));
  EXPECT_EQ(obstacle("<memoryBacking><hugepages/></memoryBacking>"), "");
  const std::string invtsc = "<cpu><feature policy='require' name='invtsc'/></cpu>";
  EXPECT_THAT(obstacle(invtsc), HasSubstr("invtsc"));
  EXPECT_EQ(obstacle(invtsc + "<clock><timer name='tsc' frequency='1'/></clock>"), "");
  EXPECT_EQ(obstacle("<devices><interface type='bridge'/><memory model='dimm'/></devices>"), "");
}

TEST(Description, NamesADiskWhoseWritesAnotherHostWouldMiss) {
  const auto obstacle = [](const std::string& cache, const std::string& more = "") {
    return read("<devices><disk><driver cache='" + cache + "'/>" + more + "</disk></devices>")
        .libvirt()
        .obstacle();
  };
  EXPECT_THAT(obstacle("unsafe"), HasSubstr("cache='unsafe'"));
  EXPECT_EQ(obstacle("unsafe", "<readonly/>"), "");
  EXPECT_EQ(obstacle("writeback"), "");
  EXPECT_THAT(obstacle("writeback", "<shareable/>"), HasSubstr("shareable"));
  EXPECT_EQ(obstacle("none", "<shareable/>"), "");
}

TEST(Description, SavedXmlIsCheckedWhenItIsUnpacked) {
  const std::string xml(5000, 'x');
  proto::SavedDomain saved;
  pack_xml(xml, saved);
  EXPECT_LT(saved.xml().size(), 100);
  EXPECT_EQ(unpack_xml(saved), xml);
  for (const uint32_t size : {0U, 4999U, 1U << 31}) {
    saved.set_xml_bytes(size);
    EXPECT_THROW(unpack_xml(saved), Error);
  }
}

TEST(Storage, IsTheSameOnlyIfTheDirectoryIs) {
  const Scratch scratch;
  std::filesystem::create_directory(scratch / "a");
  std::filesystem::create_directory(scratch / "b");
  std::filesystem::create_directory_symlink(scratch / "a", scratch / "link");
  EXPECT_EQ(storage_identity(scratch / "a"), storage_identity(scratch / "link"));
  EXPECT_NE(storage_identity(scratch / "a"), storage_identity(scratch / "b"));
  EXPECT_EQ(storage_identity(scratch / "c"), std::nullopt);
}

}  // namespace
}  // namespace gangway::libvirt
