#include "api/image.h"

#include "proto/vault.pb.h"
#include "support/loopback.h"

namespace gangway::api {
namespace {

using Role = net::Identity::Role;

TEST(Export, HolderThatHasGivenUpItsCopyDoesNotPassForThereBeingNoImage) {
  Loopback loopback;
  net::Network& holder = loopback.join({"b1", Role::kHost, "b"});
  holder.router().on<proto::ReadImage>(net::Allow::kControl,
                                       [](auto&, net::Call&) -> Task<proto::ImagePages> {
                                         throw Error(Error::kNotFound, "the vault has no log");
                                       });
  ImageSource source;
  source.set_memory_bytes(kPageSize);
  source.add_holders()->set_name("b1");
  source.mutable_holders(0)->set_address(holder.address());
  net::Network& control = loopback.join({"control", Role::kControl});
  EXPECT_THAT([&] { result_of(stream_image(control, source)); },
              Fails(Error::kConflict, "try again"));
}

}  // namespace
}  // namespace gangway::api
