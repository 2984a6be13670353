#include "observer/observer.h"

#include <sstream>

#include "lab_programs/scratch.h"

namespace headwater::lab {
namespace {

struct FakeReader : Reader {
  Result<Version> Newest() override {
    if (!up) return Error{ErrorCode::kUnavailable, "no answer"};
    return version;
  }
  Result<Model> ReadNewest() override {
    return Model{version, {{"marks", {2}}, {"noise", {3}}}, {{1, 2}, {3, 4, 5}}};
  }
  Result<Model> ReadVersion(std::uint64_t /*number*/) override { return ReadNewest(); }
  Result<Model> ReadTensors(std::optional<std::uint64_t> /*number*/,
                            const Choice& choose) override {
    Model model = *ReadNewest();
    const std::vector<bool> wanted = choose(model.tensors);
    for (std::size_t index = 0; index < wanted.size(); ++index) {
      if (!wanted[index]) model.values[index].clear();
    }
    return model;
  }
  Result<std::vector<LedgerEntry>> Entries(std::uint64_t first_index,
                                           std::uint32_t /*most*/) override {
    if (first_index > ledger.size()) return std::vector<LedgerEntry>();
    return std::vector{ledger[first_index - 1]};
  }
  Result<Verdict> Lookup(const DeltaId& delta) override {
    return delta == DeltaId{2, 1, 57} ? Verdict::kApplied : Verdict::kRefusedClosed;
  }
  Result<std::string> StatusJson() override { return std::string(R"({"leader": "oslo"})"); }
  Result<std::unique_ptr<HeldVersion>> Hold(std::optional<std::uint64_t> /*number*/) override {
    return Unused();
  }
  Result<std::unique_ptr<HeldVersion>> HoldNext(std::uint64_t /*last*/) override {
    return Unused();
  }
  Status Report(std::uint64_t /*version*/, const Figures& /*figures*/,
                const std::function<bool()>& /*give_up*/) override {
    return Unused();
  }
  static Error Unused() { return {ErrorCode::kInvalid, "the observer doesn't call this"}; }

  bool up = true;
  Version version{2};
  std::vector<LedgerEntry> ledger{{.index = 1}, {.index = 2}};
};

class ObserverTest : public ScratchTest {
 protected:
  FakeReader reader_;
};

TEST_F(ObserverTest, RecordsAHubThatComesBackWithAnotherPast) {
  const Record record = *Record::Open(Path("record"));
  Observer observer(record);
  for (const bool up : {true, true, false, false}) {
    reader_.up = up;
    observer.Poll(reader_);
  }
  reader_.up = true;
  reader_.version = {1};
  reader_.ledger[1].digest = {1, 1};
  observer.Poll(reader_);

  EXPECT_EQ(Recorded("version", "version"), Json({2, 1}));
  EXPECT_EQ(Recorded("entry", "index"), Json({1, 2, 2}));
  EXPECT_EQ(Recorded("leader", "leader"), Json::array({"oslo"}));
  EXPECT_EQ(Recorded("up", "t").size(), 2);
  EXPECT_EQ(Recorded("down", "t").size(), 1);
}

TEST_F(ObserverTest, SpacesSnapshotsAndKeepsTheLast) {
  const Record record = *Record::Open(Path("record"));
  Snapshots snapshots({.folder = Path("snapshots"), .every_s = 2, .tensor = "noise"}, record);
  for (std::uint64_t second = 0; second < 4; ++second) {
    reader_.version = {second};
    ASSERT_TRUE(snapshots.SaveIfDue(reader_, Instant(std::chrono::seconds(second))).ok());
  }
  ASSERT_TRUE(snapshots.SaveIfNew(reader_, {}).ok());
  ASSERT_TRUE(snapshots.SaveIfNew(reader_, {}).ok());
  EXPECT_EQ(Recorded("snapshot", "version"), Json({0, 2, 3}));
  EXPECT_EQ(std::filesystem::file_size(Path("snapshots/3.f32")), 3 * sizeof(float));
}

TEST_F(ObserverTest, LooksUpWellFormedIdsOnly) {
  const Record record = *Record::Open(Path("record"));
  std::istringstream ids("2/1/57\n0/1/9\n2-1-57\n");
  EXPECT_FALSE(LookUp(ids, reader_, record).ok());
  EXPECT_EQ(Recorded("lookup", "verdict"), Json({"applied", "refused_closed"}));
}

}  // namespace
}  // namespace headwater::lab
