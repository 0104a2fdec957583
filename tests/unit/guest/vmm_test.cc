#include "guest/vmm.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "support/scratch.h"

namespace gangway::guest {
namespace {

// A later version's kind of guest looks like this to this one.
const proto::GuestDefinition& unknown_kind() { return proto::GuestDefinition::default_instance(); }

TEST(Kinds, OnlyADefinitionThatRulesOutDisksMakesAnImageRestorable) {
  EXPECT_TRUE(writes_to_disk(unknown_kind()));
  proto::GuestDefinition definition;
  definition.mutable_libvirt();
  EXPECT_TRUE(writes_to_disk(definition));
  definition.mutable_emulated();
  EXPECT_FALSE(writes_to_disk(definition));
}

TEST(Kinds, AnUnknownKindIsNotTakenForAGuestThatHasGone) {
  const Scratch directory;
  EXPECT_THROW(adopt({}, unknown_kind(), directory / "instance"), Error);
}

}  // namespace
}  // namespace gangway::guest
