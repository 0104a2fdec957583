#include "base/json.h"

#include <google/protobuf/util/message_differencer.h>

#include "proto/api.pb.h"
#include "support/scratch.h"

namespace gangway {
namespace {

api::Report sample_report() {
  api::Report report;
  report.mutable_drain()->set_cap_bits_per_second(25'000'000'000);
  report.mutable_drain()->set_state(proto::DrainRecord::FINISHED);
  report.mutable_drain()->add_places("r01");
  (*report.mutable_drain()->mutable_resent_by_cause())["holder lost"] = 7;
  report.add_moves()->set_id(UINT64_MAX);
  return report;
}

TEST(Json, TheQuickWaysAgreeWithThePlainOnes) {
  api::Report report = sample_report();
  report.add_moves()->set_id(~uint64_t{0});
  for (const api::Report& each : {report, api::Report()}) {
    EXPECT_EQ(print_message(each), print_json(to_json(each)));
    EXPECT_EQ(print_list(each, "moves", 2), print_json(to_json(each)["moves"], 2));
    api::Report quick, plain;
    parse_json(print_message(each), quick, UnknownFields::kIgnore);
    parse_json(print_message(each), plain, UnknownFields::kRefuse);
    EXPECT_EQ(quick.DebugString(), plain.DebugString());
  }
}

TEST(Json, CountsAreNumbersAndIdsAreStrings) {
  const Json json = to_json(sample_report());
  EXPECT_EQ(json["drain"]["cap_bits_per_second"], 25'000'000'000);
  EXPECT_EQ(json["drain"]["state"], "FINISHED");
  EXPECT_EQ(json["drain"]["resent_by_cause"]["holder lost"], 7);
  EXPECT_EQ(json["drain"]["moves"]["aborted"], 0);
  EXPECT_EQ(json["moves"][0]["id"], "18446744073709551615");
}

TEST(Json, AnAbsentCapStaysAbsentAndZeroStaysZero) {
  api::DrainRequest request;
  EXPECT_FALSE(to_json(request).contains("cap_bits_per_second"));
  request.set_cap_bits_per_second(0);
  EXPECT_EQ(to_json(request)["cap_bits_per_second"], 0);
}

TEST(Json, IsReadBackByTheLibrary) {
  api::Report again;
  parse_json(print_json(to_json(sample_report())), again, UnknownFields::kRefuse);
  EXPECT_TRUE(google::protobuf::util::MessageDifferencer::Equivalent(again, sample_report()));
}

TEST(Json, RefusesWhatItDoesNotKnowUnlessTold) {
  api::DrainRequest request;
  EXPECT_THAT([&] { parse_json(R"({"to": [[]]})", request, UnknownFields::kRefuse); },
              Fails(Error::kInvalid, "another list"));
  EXPECT_THAT([&] { parse_json(R"({"cpa": 1})", request, UnknownFields::kRefuse); },
              Fails(Error::kInvalid, "cpa"));
  parse_json(R"({"cpa": 1})", request, UnknownFields::kIgnore);
  EXPECT_THAT([&] { parse_json(std::string(1 << 20, '['), request, UnknownFields::kIgnore); },
              Fails(Error::kInvalid, "DrainRequest"));
}

TEST(Json, PrintsTextThatIsNotUtf8) { EXPECT_EQ(print_json("a\xff"), "\"a\uFFFD\""); }

}  // namespace
}  // namespace gangway
