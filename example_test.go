package maskstore_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"pickett.example/maskstore"
)

func Example() {
	ctx := context.Background()
	config, err := maskstore.LoadConfig("cluster/client.toml")
	if err != nil {
		log.Fatal(err)
	}
	client, err := maskstore.Open(ctx, config)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	record, err := client.Get(ctx, "Patient/42/AllergyIntolerance")
	switch {
	case errors.Is(err, maskstore.ErrNotFound):
		fmt.Println("no allergy list is recorded")
	case err != nil:
		fmt.Println("the allergy list is unavailable:", err)
	default:
		fmt.Printf("%s, written by %s\n", record.Value, record.Writer)
	}
}
