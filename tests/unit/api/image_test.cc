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

TEST(Export, ReturnsToAHolderThatLackedAnEarlierPiece) {
  constexpr size_t kPiece = 1024;
  Loopback loopback;
  ImageSource source;
  source.set_memory_bytes(3 * kPiece * kPageSize);
  for (const size_t lacks : {0, 1}) {
    const std::string name = fmt::format("b{}", lacks);
    net::Network& holder = loopback.join({name, Role::kHost, "b"});
    holder.router().on<proto::ReadImage>(
        net::Allow::kControl, [lacks](auto& request, net::Call& call) -> Task<proto::ImagePages> {
          if (request.first_page() == lacks * kPiece) throw Error(Error::kCorrupt, "damaged");
          call.reply_payload = Buffer::copy_of(as_bytes(std::string(kPiece * kPageSize, 'x')));
          co_return proto::ImagePages();
        });
    source.add_holders()->set_name(name);
    source.mutable_holders(lacks)->set_address(holder.address());
  }
  const Response response = result_of(stream_image(loopback.join({"c", Role::kControl}), source));
  for (int piece = 0; piece < 2; ++piece) {
    EXPECT_EQ(result_of(response.next_piece()).size(), kPiece * kPageSize);
  }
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
