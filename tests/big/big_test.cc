// Sizes and offsets past 2^32, with every value and byte really there.
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <fstream>
#include <thread>

#include "base/convert.h"
#include "base/digest.h"
#include "models/first_model.h"
#include "models/safetensors.h"
#include "net/channel.h"
#include "net/credentials.h"
#include "numeric/codec.h"
#include "proto/reader.pb.h"
#include "store/disk_payloads.h"

namespace headwater {
namespace {

constexpr std::uint64_t kPiece = std::uint64_t{1} << 18;
constexpr std::uint64_t kValues = (std::uint64_t{1} << 32) + 16 * kPiece;

// Exact in bf16, and never the same for two indexes that are 2^31 or 2^32 apart.
float ValueAt(std::uint64_t index) { return static_cast<float>(index % 251); }

void Fill(std::uint64_t first, std::span<float> values) {
  for (float& value : values) value = ValueAt(first++);
}

double LargestError(std::uint64_t first, std::span<const float> values) {
  float largest = 0;
  for (const float value : values) largest = std::max(largest, std::abs(value - ValueAt(first++)));
  return largest;
}

class Big : public testing::Test {
 protected:
  Big() { std::filesystem::create_directories(folder_); }
  ~Big() override { std::filesystem::remove_all(folder_); }

  const Path folder_ = testing::TempDir() + "big-" + std::to_string(RandomNonce());
};

// Makes the values as it sends them, so that the process's memory is the reader's.
asio::awaitable<void> ServeModel(std::shared_ptr<Channel> channel, const Layout& layout) {
  std::vector<float> piece(kPiece);
  std::vector<Digest> digests;
  Digester digester;
  for (std::uint32_t index = 0; index < layout.shards(); ++index) {
    const Range shard = layout.shard(index);
    for (std::uint64_t first = shard.first; first < shard.end(); first += kPiece) {
      const std::span<float> values = Range{0, std::min(kPiece, shard.end() - first)}.Of(piece);
      Fill(first, values);
      digester.Add(std::as_bytes(values));
    }
    digests.push_back(digester.Finish());
  }
  proto::Answer answer;
  *answer.mutable_model()->mutable_version() = ToProto(Version{1, DigestOfParts(digests)});
  *answer.mutable_model()->mutable_spec() = ToProto(layout.tensors());
  Status status = co_await channel->Write(answer, {});
  answer.mutable_values();
  for (std::uint64_t first = 0; status.ok() && first < layout.values(); first += kPiece) {
    Fill(first, piece);
    status = co_await channel->Write(answer, std::as_bytes(std::span(piece)));
  }
}

TEST_F(Big, AModelIsReadAndExportedInOneCopy) {
  const Layout layout =
      *Layout::Of({{.name = "huge", .shape = {kValues - kPiece}, .dtype = DType::kBFloat16},
                   {.name = "far", .shape = {kPiece}, .dtype = DType::kBFloat16}});
  const TestAuthority authority;
  std::ofstream(folder_ / "pem") << *IssueCredential(authority.pem(),
                                                     {"run", Role::kSite, "a", "site"});
  asio::io_context io;
  std::shared_ptr<Channel> kept;  // Closing it with unread questions would reset the connection.
  const auto listener =
      *Listener::Open(io, authority.Issue(Role::kHub, "a"), "127.0.0.1:0", [&](auto channel) {
        kept = channel;
        asio::co_spawn(channel->executor(), ServeModel(channel, layout), asio::detached);
      });
  std::thread hub([&] { io.run(); });
  auto model = (*Reader::Open({"127.0.0.1:" + std::to_string(listener->port()), folder_ / "pem"},
                              std::chrono::minutes(10)))
                   ->ReadNewest();
  io.stop();
  hub.join();
  ASSERT_TRUE(model.ok()) << model.error().message;
  EXPECT_EQ(LargestError(0, model->values[0]), 0);
  ASSERT_TRUE(WriteSafetensors(*model, {"run"}, folder_ / "model").ok());
  model->values.clear();

  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const double copies = 1024.0 * static_cast<double>(usage.ru_maxrss) / (4.0 * kValues);
  RecordProperty("copies", std::to_string(copies));
  EXPECT_LT(copies, 1.02);

  constexpr std::uint32_t kStripes = 16;
  const auto last = FirstModel::Open(folder_ / "model")->Read(kStripes - 1, kStripes);
  ASSERT_TRUE(last.ok()) << last.error().message;
  EXPECT_EQ(LargestError(layout.StripeValues(kStripes - 1, kStripes).first, *last->weights), 0);
}

TEST_F(Big, OneRunPassesThroughEachKindOfCodec) {
  std::vector<float> values(kValues);
  for (const Codec codec : {Codec{8}, Codec{1.2}}) {
    const std::span<float> few = std::span(values).first(16 * kPiece);
    Fill(0, few);
    const double mean_square = *Inspect(Encode(codec, few), few.size()) / (16 * kPiece);
    Fill(0, values);
    const Bytes encoded = Encode(codec, values);
    const Result<double> squares = Inspect(encoded, kValues);
    ASSERT_TRUE(squares.ok());
    EXPECT_NEAR(*squares / kValues, mean_square, mean_square / 100);
    AddDecoded(encoded, 1, values);  // What the encoding missed is still in them.
    EXPECT_LT(LargestError(0, values), 1e-3);
  }
}

TEST_F(Big, AStoredShardAndTheOneAfterItReadBackAfterARestart) {
  const PayloadId id{{1, 2}, PayloadKind::kCheckpoint, 1, 2};
  std::vector<float> values(kValues / sizeof(float));
  Fill(0, values);
  const ByteView huge = std::as_bytes(std::span(values));
  {
    DiskPayloads store(FileSystem::Real(), folder_, {}, DiskPayloads::Access::kReadWrite);
    ASSERT_TRUE(store.Put(id, 0, huge).ok() && store.Put(id, 1, huge.last(100)).ok());
    EXPECT_EQ(store.Seal(id.name)->bytes, kValues + 100);
  }
  DiskPayloads store(FileSystem::Real(), folder_, {}, DiskPayloads::Access::kReadOnly);
  ASSERT_TRUE(store.Load(false).ok() && store.damage().empty());
  EXPECT_EQ(DigestOf(*store.Get(id.name, 0)), DigestOf(huge));
  EXPECT_EQ(*store.Get(id.name, 1), CopyBytes(huge.last(100)));
}

}  // namespace
}  // namespace headwater
