package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/escrowd/escrowd/client"
)

func auditPool(ctx context.Context, remote *remote, arguments []string) error {
	audit, err := remote.AuditPool(ctx, arguments[0])
	if err != nil {
		return err
	}
	shards := &table{header: "SHARD\tREACHABLE\tALLOCATED\tHELD\tFREE"}
	for _, shard := range audit.Shards {
		shards.addRow(shard.Shard, shard.Reachable, shard.Allocated, shard.Held, shard.Free)
	}
	return errors.Join(remote.printResult(audit, shards, makeAuditTable(audit)), requireComplete(audit.Complete), requireBalanced(audit))
}

func auditAllPools(ctx context.Context, remote *remote, prefix string) error {
	list, err := remote.AuditPools(ctx, prefix)
	if err != nil {
		return err
	}
	if len(list.Audits) == 0 && list.Complete && prefix != "" { // A mistyped prefix must not pass as a clean audit.
		return fmt.Errorf("%w: no name has --prefix=%q", client.ErrPoolNotFound, prefix)
	}
	incompleteErr := requireComplete(list.Complete)
	if len(list.UnreachableShards) > 0 {
		incompleteErr = fmt.Errorf("%w: shards=%s", errIncomplete, strings.Join(list.UnreachableShards, ","))
	}
	return errors.Join(remote.printResult(list, makeAuditTable(list.Audits...)), incompleteErr, requireBalanced(list.Audits...))
}

func makeAuditTable(audits ...client.Audit) *table {
	totals := &table{header: "POOL\tLIMIT\tALLOCATED\tHELD\tFREE\tIN FLIGHT\tCOMPLETE\tBALANCED"}
	for _, audit := range audits {
		totals.addRow(audit.Name, audit.Limit, audit.Allocated, audit.Held, audit.Free, audit.InFlight, audit.Complete, audit.Balanced)
	}
	addNonZeroColumn(totals, "QUARANTINED", audits, func(audit client.Audit) int64 { return audit.Quarantined })
	return totals
}

// requireBalanced names the first audit that is complete and unbalanced.
func requireBalanced(audits ...client.Audit) error {
	for _, audit := range audits {
		if audit.Complete && !audit.Balanced {
			return fmt.Errorf("%w: pool=%q", errUnbalanced, audit.Name)
		}
	}
	return nil
}
