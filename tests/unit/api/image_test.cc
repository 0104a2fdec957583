#include "api/image.h"

#include "proto/vault.pb.h"
#include "support/loopback.h"

namespace gangway::api {
namespace {

using Role = net::Identity::Role;

// Of an image of one page.
void export_from(
    std::function<Task<proto::ImagePages>(const proto::ReadImage&, net::Call&)> answer) {
  Loopback loopback;
  net::Network& holder = loopback.join({"b1", Role::kHost, "b"});
  holder.router().on<proto::ReadImage>(net::Allow::kControl, answer);
  ImageSource source;
  source.set_memory_bytes(kPageSize);
  source.add_holders()->set_name("b1");
  source.mutable_holders(0)->set_address(holder.address());
  result_of(stream_image(loopback.join({"control", Role::kControl}), source));
}

TEST(Export, HolderThatHasGivenUpItsCopyDoesNotPassForThereBeingNoImage) {
  const auto answer = [](auto&, net::Call&) -> Task<proto::ImagePages> {
    throw Error(Error::kNotFound, "the vault has no log");
  };
  EXPECT_THAT([&] { export_from(answer); }, Fails(Error::kConflict, "try again"));
}

TEST(Export, HolderCannotMakeUpThePages) {
  const auto answer = [](auto&, net::Call& call) -> Task<proto::ImagePages> {
    call.reply_payload = Buffer::copy_of(as_bytes(std::string(kPageSize, 'x')));
    co_return proto::ImagePages();
  };
  EXPECT_THAT([&] { export_from(answer); }, Fails(Error::kConflict, "does not match its root"));
}

}  // namespace
}  // namespace gangway::api
