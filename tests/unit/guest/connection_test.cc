#include "guest/libvirt/connection.h"

#include <gmock/gmock.h>

#include <future>

namespace gangway::guest::libvirt {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(Connection, AListThatHangsHoldsUpOnlyOtherLists) {
  Connection connection("test:///default");
  std::promise<void> release;
  const auto hang = [released = release.get_future().share()](virConnectPtr) { released.wait(); };
  const auto nothing = [](virConnectPtr) {};
  EXPECT_THAT([&] { connection.call("listing", "", 1ms, hang); },
              ThrowsMessage<Error>(HasSubstr("did not answer")));
  EXPECT_THAT([&] { connection.call("listing", "", nothing); },
              ThrowsMessage<Error>(HasSubstr("an earlier call")));
  EXPECT_NO_THROW(connection.call("resuming", "a domain's UUID", nothing));
  release.set_value();
}

}  // namespace
}  // namespace gangway::guest::libvirt
