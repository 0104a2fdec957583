#include "api/routes.h"

#include "proto/api.pb.h"
#include "support/scratch.h"
#include "support/waiting.h"

namespace gangway::api {
namespace {

DrainRequest read(std::string body) {
  const Request request{.method = "POST", .target = "/v1/drains", .body = std::move(body)};
  DrainRequest message;
  result_of(Routes::fill(message, "POST /v1/drains", request));
  return message;
}

std::string list_of(size_t entries, std::string_view entry = "a") {
  return fmt::format("[\"{}\"]", fmt::join(std::vector(entries, entry), "\",\""));
}

TEST(Routes, RefuseABodyWithTooManyEntriesInAllItsLists) {
  constexpr size_t kHalf = Routes::kMaxListEntries / 2;
  const auto body = [](size_t guests) {
    return fmt::format(R"({{"to": {}, "guests": {}}})", list_of(kHalf), list_of(guests));
  };
  EXPECT_EQ(read(body(kHalf)).guests_size(), kHalf);
  EXPECT_THAT([&] { read(body(kHalf + 1)); }, Fails(Error::kInvalid, "over 50000 entries"));
}

TEST(Routes, RefuseABodyThatIsNestedTooDeeply) {
  EXPECT_THAT([&] { read(R"({"places":)" + std::string(4'000'000, '[')); },
              Fails(Error::kInvalid, "levels deep"));
}

TEST(Routes, CountNothingInsideAString) {
  const std::string body = R"({"to": )" + list_of(Routes::kMaxListEntries, R"(\",[{\\)") + "}";
  EXPECT_EQ(read(body).to(0), R"(",[{\)");
}

}  // namespace
}  // namespace gangway::api
