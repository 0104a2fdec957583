#include <gmock/gmock.h>

#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/moved_disks.h"

namespace gangway::guest::libvirt {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string domain(std::string_view format, std::string_view source) {
  return fmt::format(
      "<domain><devices><disk type='file'><driver type='{}'/>{}<target dev='vda'/></disk>"
      "</devices></domain>",
      format, source);
}

const std::string kBase = domain("raw", "<source file='/base'/>");
const std::string kOverlay =
    domain("qcow2",
           "<source file='/overlay' index='2'><seclabel model='dac' relabel='no'/></source>"
           "<backingStore index='1'><source file='/base'/></backingStore>");

TEST(MovedDisks, AreFollowedByTheDefinition) {
  const std::string next = with_moved_disks(kBase, {}, kOverlay);
  const pugi::xml_document parsed = parse_xml(next);
  EXPECT_TRUE(parsed.select_node("//disk[driver/@type='qcow2']/source[@file='/overlay']"));
  EXPECT_TRUE(parsed.select_node("//disk/backingStore/source[@file='/base']"));
  EXPECT_THAT(next, Not(HasSubstr("seclabel")));
  EXPECT_THAT(next, Not(HasSubstr("index")));
  EXPECT_EQ(with_moved_disks(next, {}, kOverlay), next);
}

TEST(MovedDisks, AreNotThoseThatTheOwnerHasChosenForTheNextBoot) {
  const std::string edited = domain("raw", "<source file='/other'/>");
  proto::SavedDomain saved;
  note_other_disks(parse_xml(kBase).first_child(), parse_xml(edited).first_child(), saved);
  EXPECT_EQ(with_moved_disks(edited, saved, kBase), edited);
}

TEST(MovedDisks, AreMendedInADefinitionThatHasMissedThem) {
  const std::string copy = domain("raw", "<source file='/copy'/>");
  EXPECT_THAT(with_missed_disks(kBase, kBase, {}, copy), HasSubstr("/copy"));
  // A daemon that has died wrote this one, which is not known any more.
  EXPECT_THAT(with_missed_disks(kBase, copy, {}, kOverlay), HasSubstr("/overlay"));
  EXPECT_EQ(with_missed_disks(kBase, kBase, {}, "<domain/>"), kBase);
}

TEST(MovedDisks, AreNotMendedInADefinitionThatOthersHaveEdited) {
  const std::string edited = domain("raw", "<source file='/other'/>");
  EXPECT_EQ(with_missed_disks(edited, kBase, {}, kOverlay), edited);
}

}  // namespace
}  // namespace gangway::guest::libvirt
