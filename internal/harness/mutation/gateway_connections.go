package mutation

// These mutations break the bounds on the memory of the gateway's connections.
func init() {
	const gatewayPackage = "./internal/gateway"
	addMutations([]Mutation{
		{
			Name: "headers-ignore-evicted-connections", File: "internal/connectionlimit/limit.go",
			Old: "l.totalEvictedBytes > maxEvictedHeaderBytes", New: "false",
			Test: "TestHeadersWaitUntilEvictedOnesAreReleased", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "evicted-connection-parses-headers", File: "internal/connectionlimit/limit.go",
			Old: "return l.elements[connection] != nil", New: "return true",
			Test: "TestHeadersWaitUntilEvictedOnesAreReleased", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "evicted-request-waits-for-memory", File: "internal/gateway/memory.go",
			Old: "case <-r.call.getConnectionContext().Done():", New: "",
			Test: "TestEvictedRequestsStopWaiting", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "evicted-request-waits-for-admission", File: "internal/gateway/operation.go",
			Old: "c.getConnectionContext()", New: "context.Background()",
			Test: "TestEvictedRequestsStopWaiting", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "waiting-batch-keeps-parsed-keys", File: "internal/gateway/batch.go",
			Old: "keys, refusal = parseBatchKeys(body)", New: "",
			Test: "TestWaitingBatchesHoldNoParsedKeys", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "tls-reads-past-its-record", File: "internal/gateway/listener.go",
			Old: "tlsRecordListener{listener}", New: "listener",
			Test: "TestHTTPSConnectionBuffersOneRecord", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "entity-tags-are-charged-half", File: "internal/gateway/handler.go",
			Old: "c.chargeBytes(stringHeaderBytes *", New: "c.chargeBytes(stringHeaderBytes / 2 *",
			Test: "TestEntityTagsCountTowardTheConnectionLimit", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
		{
			Name: "abandoned-upload-allocates-its-value", File: "internal/gateway/record.go",
			Old: ", convertError(c.checkConnection())", New: "",
			Test: "TestAbandonedUploadAllocatesNoValue", TestPackage: gatewayPackage, IsBeyondSeeds: true,
		},
	})
}
